//! Keeps a table of peers the same at the other end of a channel that loses and reorders datagrams.

use std::collections::{BTreeSet, VecDeque};
use std::time::Duration;

use evencast_types::{Instant, NodeId};
use rustc_hash::FxHashMap;
use serde::Serialize;

use crate::wire::MAX_FRAMES_BYTES;

/// Longer than any round trip that a post may have.
const RESEND_AFTER: Duration = Duration::from_millis(600);
const MOST_PAGES_IN_FLIGHT: usize = 64;
/// The rest of a datagram is for the page's number and length.
const PAGE_BYTES: usize = MAX_FRAMES_BYTES - 16;

/// The end that writes. Only an entry's latest value is ever sent.
pub(crate) struct Mirror<T> {
    /// Entries that are not the default.
    values: FxHashMap<NodeId, T>,
    unsent: BTreeSet<NodeId>,
    in_flight: VecDeque<(u64, Instant, Vec<NodeId>)>,
    pages: u64,
}

impl<T: Clone + Default + PartialEq + Serialize> Mirror<T> {
    pub fn new() -> Self {
        Self { values: FxHashMap::default(), unsent: BTreeSet::new(), in_flight: VecDeque::new(), pages: 0 }
    }

    pub fn get(&self, peer: NodeId) -> Option<&T> {
        self.values.get(&peer)
    }

    pub fn set(&mut self, peer: NodeId, value: T) {
        let is_news = if value == T::default() {
            self.values.remove(&peer).is_some()
        } else if self.get(peer) == Some(&value) {
            false
        } else {
            self.values.insert(peer, value);
            true
        };
        if is_news {
            self.unsent.insert(peer);
        }
    }

    pub fn handle_ack(&mut self, page: u64) {
        self.in_flight.retain(|(number, ..)| *number != page);
    }

    pub fn poll_page(&mut self, now: Instant) -> Option<(u64, Vec<(NodeId, T)>)> {
        while let Some((.., peers)) = self.in_flight.pop_front_if(|(_, sent, _)| *sent + RESEND_AFTER <= now)
        {
            self.unsent.extend(peers);
        }
        if self.unsent.is_empty() || self.in_flight.len() >= MOST_PAGES_IN_FLIGHT {
            return None;
        }
        let (mut entries, mut bytes) = (Vec::new(), 0);
        while let Some(&peer) = self.unsent.first() {
            let entry = (peer, self.get(peer).cloned().unwrap_or_default());
            bytes += postcard::experimental::serialized_size(&entry).expect("an entry is plain data");
            if bytes > PAGE_BYTES {
                assert!(!entries.is_empty(), "one entry fits a page");
                break;
            }
            self.unsent.pop_first();
            entries.push(entry);
        }
        self.pages += 1;
        self.in_flight.push_back((self.pages, now, entries.iter().map(|(peer, _)| *peer).collect()));
        Some((self.pages, entries))
    }
}

/// The end that reads: the page that each entry last came on.
#[derive(Default)]
pub(crate) struct Reflection(FxHashMap<NodeId, u64>);

impl Reflection {
    /// Drops the entries that a later page has overtaken.
    pub fn keep_news<T>(&mut self, page: u64, entries: &mut Vec<(NodeId, T)>) {
        entries.retain(|(peer, _)| {
            let latest = self.0.entry(*peer).or_default();
            *latest = page.max(*latest);
            *latest == page
        });
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn the_ends_agree_once_the_link_recovers(steps in prop::collection::vec((0..9u16, 0..3u32, 0..4u8), 0..200)) {
            let (mut mirror, mut reflection) = (Mirror::new(), Reflection::default());
            let (mut now, mut held, mut theirs) = (Instant::ZERO, Vec::new(), [0; 9]);
            let mut deliver = |mirror: &mut Mirror<u32>, (page, mut entries): (u64, Vec<(NodeId, u32)>)| {
                reflection.keep_news(page, &mut entries);
                entries.into_iter().for_each(|(peer, value)| theirs[peer.index()] = value);
                mirror.handle_ack(page);
            };
            for (peer, value, fate) in steps {
                now += Duration::from_millis(50);
                mirror.set(NodeId(peer), value);
                match (mirror.poll_page(now), fate) {
                    (None, _) | (_, 0) => {}
                    (Some(page), 1) => held.push(page),
                    (Some(page), _) => deliver(&mut mirror, page),
                }
            }
            while let Some(page) = mirror.poll_page(now + RESEND_AFTER).or_else(|| held.pop()) {
                deliver(&mut mirror, page);
            }
            prop_assert_eq!(theirs, std::array::from_fn(|peer| mirror.get(NodeId(peer as u16)).copied().unwrap_or(0)));
        }
    }
}
