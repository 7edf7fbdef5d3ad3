//! A stand-in for the next release's wire, with which tests roll a venue forward. Its timed copy has another tag and layout.

use evencast_types::NodeId;

use crate::wire::{Frame, Piece, Release};

const NEXT_WIRE: u8 = Release::THIS.wire + 1;

/// `frame` as a node sends it while `wire` is in force.
pub(crate) fn written(frame: Frame<'_>, wire: u8) -> Frame<'_> {
    match frame {
        Frame::Copy { piece: Piece { end, batch_bytes, index, bytes, .. } } if wire >= NEXT_WIRE => {
            Frame::NextCopy { bytes, index, batch_bytes, end }
        }
        _ => frame,
    }
}

/// `frame` in the form that the core handles. None if `release` would not know its tag.
pub(crate) fn read(frame: Frame<'_>, from: NodeId, release: Release) -> Option<Frame<'_>> {
    match frame {
        Frame::NextCopy { bytes, index, batch_bytes, end } => (release.wire >= NEXT_WIRE)
            .then_some(Frame::Copy { piece: Piece { publisher: from, end, batch_bytes, index, bytes } }),
        Frame::Copy { .. } if release.wire > NEXT_WIRE => None,
        _ => Some(frame),
    }
}
