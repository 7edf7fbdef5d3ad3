//! What turns a shard's frame into a `Relay` or a `Spare` for one holder.
//!
//! A burst has thousands of those, and they share a few shards and groups. So each is written out only as it
//! is sealed, by the sending threads.

use bytes::Bytes;
use evencast_types::{Instant, NodeId};

use crate::relay::watch::print;
use crate::wire::{Field, Frame, Members, Shard, Watch};

/// A `Watch` on the wire, and the number of prints.
const WATCH_BYTES: usize = 12;

/// How the frames for one group begin: a tag, and then the group.
#[derive(Clone)]
pub(crate) struct Labels {
    relay: Bytes,
    spare: Bytes,
}

impl Labels {
    pub fn new(group: &[NodeId], has_wire_5: bool) -> Self {
        let shard = Shard { publisher: NodeId(0), body: 0, index: 0, sealed: &[] };
        let (watch, prints) = (Watch { wait_us: 0, needed: 0, salt: 0 }, Vec::new());
        let [relay, spare] = frames(group, has_wire_5, (watch, prints), shard).map(|it| it.to_bytes());
        let length = relay.len() + 1 - Frame::Shard { shard }.to_bytes().len();
        Self { relay: relay.slice(..length), spare: spare.slice(..length) }
    }
}

fn frames<'a>(
    group: &[NodeId],
    has_wire_5: bool,
    (watch, prints): (Watch, Vec<u16>),
    shard: Shard<'a>,
) -> [Frame<'a>; 2] {
    let group = group.to_vec();
    if has_wire_5 {
        let group = Members(group);
        [Frame::WideRelay { group: group.clone(), shard }, Frame::WideSpare { group, watch, prints, shard }]
    } else {
        [Frame::Relay { group: group.clone(), shard }, Frame::Spare { group, watch, prints, shard }]
    }
}

#[derive(Clone, Copy)]
pub(crate) struct Wrapping {
    /// A place in `labels`.
    pub group: u16,
    /// With one it is a spare.
    pub watch: Option<Watch>,
}

#[derive(Clone, Default)]
pub(crate) struct Wrappings {
    pub labels: Vec<Labels>,
    /// Of the shards that every group's relays pass on.
    pub digests: Vec<u64>,
    /// One for each of the burst's first payloads.
    pub by_payload: Vec<Wrapping>,
}

impl Wrappings {
    /// Has each spare's holder wait for its group's last relay, now that each payload's arrival is known.
    pub fn wait_for_relays(&mut self, arrivals: impl Iterator<Item = (u16, Instant)> + Clone) {
        let mut last = vec![Instant::ZERO; self.labels.len()];
        for (payload, arrival) in arrivals.clone() {
            if let Some(&Wrapping { group, watch: None }) = self.by_payload.get(usize::from(payload)) {
                last[usize::from(group)] = last[usize::from(group)].max(arrival);
            }
        }
        for (payload, arrival) in arrivals {
            if let Some(Wrapping { group, watch: Some(watch) }) =
                self.by_payload.get_mut(usize::from(payload))
            {
                let ahead_us = last[usize::from(*group)].as_nanos().saturating_sub(arrival.as_nanos()) / 1000;
                watch.wait_us = watch.wait_us.saturating_add(ahead_us.try_into().unwrap_or(u16::MAX));
            }
        }
    }

    /// The length of what takes the place of the tag in this payload's `Shard` frame, if anything does.
    #[inline]
    pub fn prefix_bytes(&self, payload: u16) -> Option<usize> {
        let Wrapping { group, watch } = self.by_payload.get(usize::from(payload))?;
        let watching = watch.map_or(0, |_| WATCH_BYTES + size_of::<u16>() * self.digests.len());
        Some(self.labels[usize::from(*group)].relay.len() + watching)
    }

    pub fn read_ahead(&self, payload: u16) {
        if let Some(Wrapping { group, watch }) = self.by_payload.get(usize::from(payload)) {
            let labels = &self.labels[usize::from(*group)];
            evencast_arith::read_ahead(&if watch.is_some() { &labels.spare } else { &labels.relay }[..]);
        }
    }

    pub fn prefix(&self, payload: u16) -> Option<Vec<u8>> {
        let mut out = Vec::with_capacity(self.prefix_bytes(payload)?);
        let Wrapping { group, watch } = self.by_payload[usize::from(payload)];
        let labels = &self.labels[usize::from(group)];
        out.extend_from_slice(if watch.is_some() { &labels.spare } else { &labels.relay });
        if let Some(watch) = watch {
            watch.put(&mut out);
            (self.digests.len() as u8).put(&mut out);
            self.digests.iter().for_each(|&digest| print(digest, watch.salt).put(&mut out));
        }
        Some(out)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_prefix_makes_a_shard_the_frame_that_its_holder_decodes() {
        for has_wire_5 in [false, true] {
            let (group, watch) =
                (vec![NodeId(3), NodeId(8)], Watch { wait_us: 1, needed: 2, salt: u64::MAX / 3 });
            let by_payload = [None, Some(watch)].map(|watch| Wrapping { group: 0, watch }).to_vec();
            let wrappings =
                Wrappings { labels: vec![Labels::new(&group, has_wire_5)], digests: vec![5, 6], by_payload };
            let shard = Shard { publisher: NodeId(1), body: 7, index: 9, sealed: b"sealed" };
            let prints = [5, 6].map(|digest| print(digest, watch.salt)).to_vec();
            let frames = frames(&group, has_wire_5, (watch, prints), shard);
            for (frame, payload) in frames.iter().zip(0..) {
                let prefix = wrappings.prefix(payload).unwrap();
                assert_eq!(Some(prefix.len()), wrappings.prefix_bytes(payload));
                assert_eq!([&prefix, &Frame::Shard { shard }.to_bytes()[1..]].concat(), frame.to_bytes());
            }
        }
    }
}
