//! Products in a field of 256 elements, 64 at a time.

use std::arch::x86_64::*;

#[target_feature(enable = "avx512f,avx512bw,gfni")]
pub fn add_products(of_bits: [u8; 8], input: &[u8], sums: &mut [u8]) {
    // The instruction wants a byte for each bit of the result, the top one first. Given the columns as
    // its matrix, and single bits as its input, it makes those itself.
    let columns = _mm512_set1_epi64(i64::from_be_bytes(of_bits));
    let matrix = _mm512_gf2p8affine_epi64_epi8::<0>(_mm512_set1_epi64(0x0102_0408_1020_4080), columns);
    for (input, sums) in input.chunks(64).zip(sums.chunks_mut(64)) {
        let present = u64::MAX >> (64 - input.len().min(sums.len()));
        // SAFETY: the mask covers only bytes that both chunks have, and no others are touched.
        unsafe {
            let [bytes, before] =
                [input.as_ptr(), sums.as_ptr()].map(|from| _mm512_maskz_loadu_epi8(present, from.cast()));
            let after = _mm512_xor_si512(before, _mm512_gf2p8affine_epi64_epi8::<0>(bytes, matrix));
            _mm512_mask_storeu_epi8(sums.as_mut_ptr().cast(), present, after);
        }
    }
}
