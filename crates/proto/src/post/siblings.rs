//! How far a fleet's posts are from each other. With that, a few posts' timings of a peer say where it is.
//!
//! Each beat names one sibling. The post sends it the time, and the sibling tells the owner how long that took.

use std::net::SocketAddrV4;

use evencast_types::{NodeId, WallTime};
use serde::{Deserialize, Serialize};

use super::{MOST_POSTS, PostNumber};
use crate::wire::WIRE_VERSION;

const HAIL_KIND: u8 = 0x41;

/// What a post needs in order to hail a sibling, and to believe one.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Introduction {
    pub fleet_key: [u8; 32],
    pub sibling: SocketAddrV4,
}

pub(crate) fn is_hail(datagram: &[u8]) -> bool {
    datagram.starts_with(&[WIRE_VERSION, HAIL_KIND])
}

pub(crate) fn hail(fleet_key: &[u8; 32], owner: NodeId, from: PostNumber, sent: WallTime) -> Vec<u8> {
    let said = [&[from.0][..], &sent.as_nanos().to_le_bytes()].concat();
    let tag = blake3::keyed_hash(fleet_key, &said);
    [&[WIRE_VERSION, HAIL_KIND][..], &owner.0.to_le_bytes(), &said, tag.as_bytes()].concat()
}

/// Who sent it, and when.
pub(crate) fn read_hail(fleet_key: &[u8; 32], datagram: &[u8]) -> Option<(u8, WallTime)> {
    let (said @ &[from, ref sent @ ..], tag) = datagram.get(4..)?.split_first_chunk::<9>()?;
    (blake3::keyed_hash(fleet_key, said) == *tag)
        .then_some((from, WallTime::from_nanos(u64::from_le_bytes(*sent))))
}

/// The owner's table of the latest one-way delays, by sender and receiver.
#[derive(Default)]
pub(crate) struct Geometry(Vec<Option<u32>>);

impl Geometry {
    fn place(from: PostNumber, to: PostNumber) -> usize {
        from.index() * MOST_POSTS + to.index()
    }

    pub fn set(&mut self, from: PostNumber, to: PostNumber, delay_us: u32) {
        self.0.resize(MOST_POSTS * MOST_POSTS, None);
        self.0.get_mut(Self::place(from, to)).into_iter().for_each(|known| *known = Some(delay_us));
    }

    pub fn forget(&mut self, post: PostNumber) {
        let is_its = |place: usize| place / MOST_POSTS == post.index() || place % MOST_POSTS == post.index();
        self.0
            .iter_mut()
            .enumerate()
            .filter(|(place, _)| is_its(*place))
            .for_each(|(_, known)| *known = None);
    }

    pub fn one_way_us(&self, from: PostNumber, to: PostNumber) -> Option<u32> {
        *self.0.get(Self::place(from, to))?
    }

    /// Half the round trip.
    pub fn between_us(&self, a: PostNumber, b: PostNumber) -> Option<u32> {
        Some(self.one_way_us(a, b)?.midpoint(self.one_way_us(b, a)?))
    }
}
