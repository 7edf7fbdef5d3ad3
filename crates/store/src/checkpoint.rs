//! The index as it stood at one position. It spares a start from reading the segments before that,
//! and it holds the records that outlive their segments.

use bytes::{Buf, BufMut};

use evencast_types::Sequence;

use crate::entry::{Entry, Salt};
use crate::index::{Index, Waypoint};

/// Far beyond any real log, and far enough below the limit that sums of positions cannot overflow.
pub const POSITION_LIMIT: u64 = 1 << 62;

#[derive(Debug, Default, PartialEq, Eq)]
pub struct Checkpoint {
    pub position: u64,
    pub index: Index,
}

impl Checkpoint {
    pub fn encode(&self, salt: Salt) -> Vec<u8> {
        let mut kept: Vec<_> = self.index.kept().collect();
        kept.sort_unstable_by_key(|entry| entry.position);
        let mut out = Vec::new();
        out.put_u64_le(self.position);
        for entry in kept {
            out.put_u64_le(entry.position);
            entry.encode(salt, &mut out);
            if entry.batch().is_some() {
                let chain = &self.index.chains[&entry.publisher()];
                out.put_u32_le(chain.bytes_since_waypoint);
                out.put_u32_le(chain.waypoints.len() as u32);
                for waypoint in &chain.waypoints {
                    out.put_u64_le(waypoint.end.0);
                    out.put_u64_le(waypoint.position);
                }
            }
        }
        out.put_u32_le(salt.checksum(0, &out));
        out
    }

    pub fn decode(salt: Salt, bytes: &[u8]) -> Option<Self> {
        let (mut bytes, checksum) = bytes.split_last_chunk()?;
        if u32::from_le_bytes(*checksum) != salt.checksum(0, bytes) {
            return None;
        }
        let position = bytes.try_get_u64_le().ok().filter(|&position| position < POSITION_LIMIT)?;
        let earlier = |bytes: &mut &[u8]| bytes.try_get_u64_le().ok().filter(|&at| at < position);
        let mut index = Index::default();
        while !bytes.is_empty() {
            let entry = Entry::decode(salt, earlier(&mut bytes)?, &mut bytes)?;
            let head_of = entry.batch().map(|batch| batch.header().publisher);
            index.apply(entry);
            if let Some(publisher) = head_of {
                let chain = index.chains.get_mut(&publisher)?;
                chain.bytes_since_waypoint = bytes.try_get_u32_le().ok()?;
                chain.waypoints = (0..bytes.try_get_u32_le().ok()?)
                    .map(|_| {
                        Some(Waypoint {
                            end: Sequence(bytes.try_get_u64_le().ok()?),
                            position: earlier(&mut bytes)?,
                        })
                    })
                    .collect::<Option<_>>()?;
            }
        }
        Some(Self { position, index })
    }
}
