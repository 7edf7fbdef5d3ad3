//! How the holder of a spare finds out, before the key comes, that its group is short of shards.
//!
//! Until the key comes a false shard looks like a true one. So the publisher gives each holder a print of every
//! shard that relays should pass on. The prints are short, but each holder's are salted with a secret of its own.

use std::time::Duration;

use crate::session::seal::first_word;
use crate::stream::shards::Shards;
use crate::wire::Watch;

/// From a spare's arrival until the others' shards should have come: their wait for the publisher's link,
/// the relays' work, and one hop.
pub(crate) const RELAYING_TIME: Duration = Duration::from_micros(1600);

pub(crate) fn digest(sealed: &[u8]) -> u64 {
    first_word(&blake3::hash(sealed))
}

/// Whoever does not know `salt` cannot make two digests agree more than once in 32,768 tries.
pub(crate) fn print(digest: u64, salt: u64) -> u16 {
    (digest.wrapping_mul(salt | 1) >> 48) as u16
}

pub(crate) struct Finding {
    /// Fewer than the needed number of shards are true ones that relays passed on.
    pub is_short: bool,
    pub hashed_bytes: usize,
}

pub(crate) fn judge(watch: Watch, prints: &[u16], shards: &mut Shards) -> Finding {
    let mut unseen: Vec<_> = prints.iter().copied().map(Some).collect();
    let (mut lacking, mut hashed_bytes, mut liar) = (watch.needed, 0, None);
    for (from, index, sealed) in shards.iter_mut() {
        if lacking == 0 {
            break;
        }
        let wanted = unseen.get_mut(usize::from(index)).filter(|it| it.is_some() && liar != Some(from));
        let Some(wanted) = wanted else { continue };
        let digest = *sealed.digest.get_or_insert_with(|| {
            hashed_bytes += sealed.bytes.len();
            digest(&sealed.bytes)
        });
        if wanted.take_if(|it| *it == print(digest, watch.salt)).is_some() {
            lacking -= 1;
        } else {
            liar = Some(from);
        }
    }
    Finding { is_short: lacking > 0, hashed_bytes }
}

#[cfg(test)]
mod tests {
    use evencast_types::NodeId;

    use super::*;

    #[test]
    fn only_true_shards_count_and_each_only_once() {
        let watch = Watch { wait_us: 0, needed: 2, salt: 0x9e37_79b9_7f4a_7c15 };
        let shard = |index: u8| (index, vec![index; 200]);
        let prints = [0, 1, 2].map(|index| print(digest(&shard(index).1), watch.salt));
        let is_short = |come: &[(u8, Vec<u8>)]| {
            let mut shards = Shards::default();
            for ((index, sealed), from) in come.iter().zip(0..) {
                shards.add(NodeId(from), *index, sealed);
            }
            judge(watch, &prints, &mut shards).is_short
        };
        let (altered, spare) = ((1, vec![9; 200]), shard(3));
        assert!(is_short(&[shard(0), shard(0), altered.clone(), spare]));
        assert!(!is_short(&[altered, shard(0), shard(1)]));
    }
}
