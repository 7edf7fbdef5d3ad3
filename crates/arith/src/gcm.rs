//! AES-128-GCM with a key that fits five cache lines, for a sender that seals a few bytes to each of thousands of peers.
//!
//! A library's key lies behind a pointer, so it cannot be fetched ahead, and a call costs more than a short datagram does.
//! No branch or address here depends on a key or a text. See journal/sending-cheaply.md.

use std::arch::x86_64::*;

const BLOCK: usize = 16;
/// So many blocks are enciphered side by side, and hashed with one reduction.
const WIDE: usize = 8;

type Block = __m128i;

pub struct Gcm {
    rounds: [Block; 11],
    /// Of the hash's key, in POLYVAL's form (RFC 8452, appendix A), from the eighth down to the first.
    powers: [Block; WIDE],
}

impl Gcm {
    /// None if the processor lacks the instructions.
    pub fn new(key: &[u8; 16]) -> Option<Self> {
        let has_all = is_x86_feature_detected!("aes")
            && is_x86_feature_detected!("pclmulqdq")
            && is_x86_feature_detected!("avx");
        // SAFETY: the processor has been seen to run them.
        has_all.then(|| unsafe { Self::expand(key) })
    }

    /// Enciphers `text`, which is under 64 GiB, and returns its tag.
    pub fn seal(&self, nonce: [u8; 12], header: &[u8], text: &mut [u8]) -> [u8; 16] {
        // SAFETY: there is no `Gcm` on a processor that lacks the instructions.
        unsafe {
            self.apply_stream(nonce, text);
            store(self.tag(nonce, header, text))
        }
    }

    /// Deciphers `text` if `tag` is its own, and otherwise leaves it as it is.
    pub fn open(&self, nonce: [u8; 12], header: &[u8], text: &mut [u8], tag: &[u8; 16]) -> bool {
        // SAFETY: as for `seal`.
        unsafe {
            let difference = _mm_xor_si128(self.tag(nonce, header, text), load(tag));
            let is_true = _mm_testz_si128(difference, difference) == 1;
            if is_true {
                self.apply_stream(nonce, text);
            }
            is_true
        }
    }

    #[target_feature(enable = "aes,pclmulqdq,avx")]
    fn expand(key: &[u8; 16]) -> Self {
        let mut rounds = [load(key); 11];
        for (at, constant) in (1..).zip([0x01, 0x02, 0x04, 0x08, 0x10, 0x20, 0x40, 0x80, 0x1b, 0x36]) {
            let last = rounds[at - 1];
            // With its four words alike, a last round only substitutes the bytes and adds the constant.
            let rotated = _mm_shuffle_epi8(last, _mm_set1_epi32(0x0c0f_0e0d));
            let added = _mm_aesenclast_si128(rotated, _mm_set1_epi32(constant));
            let pairs = _mm_xor_si128(last, _mm_slli_si128::<4>(last));
            rounds[at] = _mm_xor_si128(_mm_xor_si128(pairs, _mm_slli_si128::<8>(pairs)), added);
        }
        let mut gcm = Self { rounds, powers: [_mm_setzero_si128(); WIDE] };
        let key = u128::from_be_bytes(store(gcm.encipher([_mm_setzero_si128()])[0]));
        let times_x = (key << 1) ^ ((key >> 127).wrapping_neg() & (0xc2 << 120 | 1));
        let first = load(&times_x.to_le_bytes());
        gcm.powers[WIDE - 1] = first;
        for at in (1..WIDE).rev() {
            gcm.powers[at - 1] = sum_of_products([(gcm.powers[at], first)].into_iter());
        }
        gcm
    }

    #[inline]
    #[target_feature(enable = "aes,pclmulqdq,avx")]
    fn encipher<const N: usize>(&self, mut blocks: [Block; N]) -> [Block; N] {
        let [first, middle @ .., last] = &self.rounds;
        for block in &mut blocks {
            *block = _mm_xor_si128(*block, *first);
        }
        for round in middle {
            for block in &mut blocks {
                *block = _mm_aesenc_si128(*block, *round);
            }
        }
        for block in &mut blocks {
            *block = _mm_aesenclast_si128(*block, *last);
        }
        blocks
    }

    #[inline]
    #[target_feature(enable = "aes,pclmulqdq,avx")]
    fn stream(&self, nonce: [u8; 12], first: u32) -> [Block; WIDE] {
        let mut counters = [_mm_setzero_si128(); WIDE];
        for (block, count) in counters.iter_mut().zip(first..) {
            *block = counter(nonce, count);
        }
        self.encipher(counters)
    }

    #[target_feature(enable = "aes,pclmulqdq,avx")]
    fn apply_stream(&self, nonce: [u8; 12], text: &mut [u8]) {
        let ((chunks, rest), mut count) = (text.as_chunks_mut::<{ WIDE * BLOCK }>(), 2);
        for chunk in chunks {
            for (block, stream) in chunk.as_chunks_mut().0.iter_mut().zip(self.stream(nonce, count)) {
                *block = store(_mm_xor_si128(load(block), stream));
            }
            count += WIDE as u32;
        }
        let (stream, (blocks, bytes)) = (self.stream(nonce, count), rest.as_chunks_mut());
        for (block, stream) in blocks.iter_mut().zip(&stream) {
            *block = store(_mm_xor_si128(load(block), *stream));
        }
        for (byte, stream) in bytes.iter_mut().zip(store(stream[blocks.len()])) {
            *byte ^= stream;
        }
    }

    #[target_feature(enable = "aes,pclmulqdq,avx")]
    fn tag(&self, nonce: [u8; 12], header: &[u8], text: &[u8]) -> Block {
        let [mask] = self.encipher([counter(nonce, 1)]);
        let hash = self.absorb(self.absorb(_mm_setzero_si128(), header), text);
        let lengths = _mm_set_epi64x(8 * header.len() as i64, 8 * text.len() as i64);
        let hash = sum_of_products([(_mm_xor_si128(hash, lengths), self.powers[WIDE - 1])].into_iter());
        _mm_xor_si128(reverse(hash), mask)
    }

    /// Hashes `bytes`, with zeros up to a whole block.
    #[inline]
    #[target_feature(enable = "aes,pclmulqdq,avx")]
    fn absorb(&self, mut hash: Block, bytes: &[u8]) -> Block {
        let (chunks, rest) = bytes.as_chunks::<{ WIDE * BLOCK }>();
        for chunk in chunks {
            hash = self.absorb_blocks(hash, chunk.as_chunks().0);
        }
        if rest.is_empty() {
            return hash;
        }
        let mut padded = [[0; BLOCK]; WIDE];
        padded.as_flattened_mut()[..rest.len()].copy_from_slice(rest);
        self.absorb_blocks(hash, &padded[..rest.len().div_ceil(BLOCK)])
    }

    #[inline]
    #[target_feature(enable = "aes,pclmulqdq,avx")]
    fn absorb_blocks(&self, mut hash: Block, blocks: &[[u8; BLOCK]]) -> Block {
        let terms = blocks.iter().zip(&self.powers[WIDE - blocks.len()..]).map(|(block, power)| {
            (_mm_xor_si128(reverse(load(block)), std::mem::replace(&mut hash, _mm_setzero_si128())), *power)
        });
        sum_of_products(terms)
    }
}

impl Drop for Gcm {
    fn drop(&mut self) {
        for block in self.rounds.iter_mut().chain(&mut self.powers) {
            // SAFETY: the pointer is made from a reference.
            unsafe { std::ptr::write_volatile(block, load(&[0; BLOCK])) }
        }
    }
}

/// In POLYVAL's field, where each product is also divided by x^128.
#[inline]
#[target_feature(enable = "aes,pclmulqdq,avx")]
fn sum_of_products(terms: impl Iterator<Item = (Block, Block)>) -> Block {
    let [mut low, mut middle, mut high] = [_mm_setzero_si128(); 3];
    for (a, b) in terms {
        low = _mm_xor_si128(low, _mm_clmulepi64_si128::<0x00>(a, b));
        middle = _mm_xor_si128(middle, _mm_clmulepi64_si128::<0x01>(a, b));
        middle = _mm_xor_si128(middle, _mm_clmulepi64_si128::<0x10>(a, b));
        high = _mm_xor_si128(high, _mm_clmulepi64_si128::<0x11>(a, b));
    }
    let modulus = _mm_set_epi64x(0, (0xc2_u64 << 56) as i64);
    let fold = |it| _mm_xor_si128(_mm_shuffle_epi32::<0x4e>(it), _mm_clmulepi64_si128::<0x00>(it, modulus));
    _mm_xor_si128(high, fold(_mm_xor_si128(middle, fold(low))))
}

#[inline]
#[target_feature(enable = "aes,pclmulqdq,avx")]
fn counter(nonce: [u8; 12], count: u32) -> Block {
    let mut block = [0; BLOCK];
    block[..nonce.len()].copy_from_slice(&nonce);
    _mm_insert_epi32::<3>(load(&block), count.swap_bytes() as i32)
}

#[inline]
#[target_feature(enable = "aes,pclmulqdq,avx")]
fn reverse(block: Block) -> Block {
    _mm_shuffle_epi8(block, _mm_set_epi8(0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15))
}

#[inline]
fn load(bytes: &[u8; BLOCK]) -> Block {
    // SAFETY: both are any 16 bytes.
    unsafe { std::mem::transmute(*bytes) }
}

#[inline]
fn store(block: Block) -> [u8; BLOCK] {
    // SAFETY: as for `load`.
    unsafe { std::mem::transmute(block) }
}
