//! Messages for an engine that is about to start. Without them each epoch would begin with a timeout.

use std::collections::{BTreeMap, VecDeque};

use bytes::Bytes;
use evencast_types::NodeId;

use crate::engine::Channel;
use crate::message::Office;

/// For each peer. The latest stay.
const MOST_MESSAGES: usize = 32;
const MOST_BYTES: usize = 1 << 20;

#[derive(Default)]
pub struct Early(BTreeMap<NodeId, VecDeque<(Office, Channel, Bytes)>>);

impl Early {
    pub fn keep(&mut self, from: NodeId, office: Office, channel: Channel, bytes: Bytes) {
        let kept = self.0.entry(from).or_default();
        kept.push_back((office, channel, bytes));
        while kept.len() > MOST_MESSAGES || kept.iter().map(|it| it.2.len()).sum::<usize>() > MOST_BYTES {
            kept.pop_front();
        }
    }

    pub fn take(&mut self) -> impl Iterator<Item = (NodeId, Office, Channel, Bytes)> + use<> {
        let by_peer = std::mem::take(&mut self.0).into_iter();
        by_peer.flat_map(|(from, kept)| kept.into_iter().map(move |it| (from, it.0, it.1, it.2)))
    }
}
