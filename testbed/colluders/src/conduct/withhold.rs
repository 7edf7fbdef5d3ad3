//! `withhold`: taking part in relaying, repair and witnessing only so far as it wastes others' time.

use bytes::Bytes;
use evencast_proto::wire::Frame;
use evencast_types::NodeId;

use super::frames_in;

/// What is left of `frames`. It still advertises what it holds, so that peers go on asking it. Half of the
/// colluders then send nothing, and half send the right lengths with a wrong byte. Half of each
/// kind leave their relay group.
pub(super) fn spoil(frames: &[u8], node: NodeId) -> Bytes {
    let (corrupts, is_loner) = (node.0 % 2 == 1, node.0 % 4 >= 2);
    let mut left = Vec::new();
    for frame in frames_in(frames) {
        match frame {
            Frame::Shard { .. } | Frame::Repair { .. } if corrupts => {
                frame.encode(&mut left);
                // Both frames end with their content.
                *left.last_mut().expect("a frame was just written") ^= 1;
            }
            Frame::Fetched { .. } if corrupts => frame.encode(&mut left),
            Frame::Shard { .. } | Frame::Repair { .. } | Frame::Fetched { .. } | Frame::Ack { .. } => {}
            // A peer that is alone in its locality has no relays, so it too gets whole bodies from the publisher.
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
