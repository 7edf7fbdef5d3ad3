//! Sealing a datagram under a session's key, and opening it once.

use crate::{ENVELOPE_BYTES, Envelope, MAX_DATAGRAM_BYTES};
use evencast_batch::crypto::{Suite, TAG_BYTES};

pub fn first_word(hash: &blake3::Hash) -> u64 {
    u64::from_le_bytes(*hash.as_bytes().first_chunk().expect("a hash is 32 bytes"))
}

pub const fn sealed_bytes(frames_bytes: usize) -> usize {
    ENVELOPE_BYTES + frames_bytes + TAG_BYTES
}

/// Writes the datagram into `out` and returns its length.
pub fn seal<S: Suite>(
    cipher: &S::Cipher,
    envelope: Envelope,
    frames: &[u8],
    out: &mut [u8; MAX_DATAGRAM_BYTES],
) -> usize {
    seal_parts::<S>(cipher, envelope, [&[], frames], out)
}

pub fn seal_parts<S: Suite>(
    cipher: &S::Cipher,
    envelope: Envelope,
    [first, second]: [&[u8]; 2],
    out: &mut [u8; MAX_DATAGRAM_BYTES],
) -> usize {
    let header = envelope.encode();
    let (head, rest) = out.split_at_mut(ENVELOPE_BYTES);
    let (text, rest) = rest.split_at_mut(first.len() + second.len());
    head.copy_from_slice(&header);
    text[..first.len()].copy_from_slice(first);
    text[first.len()..].copy_from_slice(second);
    rest[..TAG_BYTES].copy_from_slice(&S::seal(cipher, header, &header, text));
    sealed_bytes(text.len())
}

/// Opens in place a datagram that decoded as `envelope`, and returns its frames.
pub fn open<'a, S: Suite>(
    cipher: &S::Cipher,
    envelope: Envelope,
    datagram: &'a mut [u8],
) -> Option<&'a [u8]> {
    let header = envelope.encode();
    S::open(cipher, header, &header, &mut datagram[ENVELOPE_BYTES..]).then(|| opened_frames(datagram))
}

pub fn opened_frames(datagram: &[u8]) -> &[u8] {
    &datagram[ENVELOPE_BYTES..datagram.len() - TAG_BYTES]
}

/// Which of the last 128 counters of a lane have been seen. Anything older counts as seen.
#[derive(Clone, Copy, Default)]
pub struct ReplayWindow {
    highest: u64,
    /// A `u128`, kept as bytes so that millions of windows need no padding.
    seen: [u8; 16],
}

impl ReplayWindow {
    pub fn is_new(&self, counter: u64) -> bool {
        self.highest
            .checked_sub(counter)
            .is_none_or(|age| age < 128 && u128::from_ne_bytes(self.seen) >> age & 1 == 0)
    }

    pub fn insert(&mut self, counter: u64) {
        let seen = u128::from_ne_bytes(self.seen)
            .unbounded_shl(counter.saturating_sub(self.highest).min(128) as u32);
        self.highest = self.highest.max(counter);
        self.seen = (seen | 1 << (self.highest - counter)).to_ne_bytes();
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn a_counter_passes_once_and_only_while_recent(counters in prop::collection::vec(0..300u64, 0..300)) {
            let (mut window, mut passed) = (ReplayWindow::default(), Vec::<u64>::new());
            for counter in counters {
                let recent = passed.iter().all(|&other| other < counter + 128);
                prop_assert_eq!(window.is_new(counter), recent && !passed.contains(&counter));
                if window.is_new(counter) {
                    window.insert(counter);
                    passed.push(counter);
                }
            }
        }
    }
}
