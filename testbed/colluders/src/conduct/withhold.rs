//! `withhold`: taking part in relaying, repair and witnessing only so far as it wastes others' time.

use bytes::Bytes;
use evencast_proto::wire::Frame;
use evencast_types::NodeId;

use super::frames_in;
use crate::trick::Trick;

/// How one colluder withholds.
#[derive(Clone, Copy)]
pub(super) struct Manner {
    /// It sends the right lengths with a wrong byte, in place of nothing.
    corrupts: bool,
    /// It names a locality of its own, and so gets whole bodies from the publisher's link.
    is_loner: bool,
    /// It gets the same by saying that its relays fail it.
    pub bypasses: bool,
}

impl Manner {
    /// Half stay in their groups, and a quarter leave in each way. One that crowds a city stays.
    pub fn of(node: NodeId, crowds: bool, form: Option<Trick>) -> Self {
        if form == Some(Trick::WholeBodies) && !crowds {
            return Self { corrupts: node.0 % 2 == 1, is_loner: node.0 % 4 >= 2, bypasses: true };
        }
        let leaves = !crowds && node.0 % 4 >= 2;
        Self {
            corrupts: node.0 % 2 == 1,
            is_loner: leaves && node.0 % 8 < 4,
            bypasses: leaves && node.0 % 8 >= 4,
        }
    }
}

/// What is left of `frames`. It still advertises what it holds, so that peers go on asking it.
pub(super) fn spoil(frames: &[u8], node: NodeId, manner: Manner) -> Bytes {
    let Manner { corrupts, is_loner, .. } = manner;
    let mut left = Vec::new();
    for frame in frames_in(frames) {
        match frame {
            Frame::Shard { .. } | Frame::Repair { .. } if corrupts => {
                frame.encode(&mut left);
                // Both frames end with their content.
                *left.last_mut().expect("a frame was just written") ^= 1;
            }
            Frame::Fetched { .. } if corrupts => frame.encode(&mut left),
            Frame::Shard { .. } | Frame::Repair { .. } | Frame::Fetched { .. } | Frame::Ration { .. } => {}
            // Its own core would take it out of its group.
            Frame::Bypass {} => {}
            Frame::Status { .. } if is_loner => Frame::Status { locality: node }.encode(&mut left),
            Frame::Pong { ping, heads, .. } if is_loner => {
                Frame::Pong { ping, locality: node, heads }.encode(&mut left)
            }
            Frame::Guest { .. } if is_loner => {}
            _ => frame.encode(&mut left),
        }
    }
    left.into()
}
