//! Products in a field of 256 elements, 32 at a time.

/// Adds to `sums` the bytes of `input` times one factor, and returns how many of the first it has done.
/// `products` has the factor times each byte.
#[cfg_attr(not(target_arch = "x86_64"), allow(unused_variables))]
pub fn add_products(products: impl Fn(u8) -> u8, input: &[u8], sums: &mut [u8]) -> usize {
    #[cfg(target_arch = "x86_64")]
    if is_x86_feature_detected!("avx2") {
        let by_nibble = [0, 4].map(|shift| std::array::from_fn(|nibble| products((nibble as u8) << shift)));
        // SAFETY: the processor has the feature that this is compiled for.
        return unsafe { with_avx2(by_nibble, input, sums) };
    }
    0
}

#[cfg(target_arch = "x86_64")]
#[target_feature(enable = "avx2")]
fn with_avx2([low, high]: [[u8; 16]; 2], input: &[u8], sums: &mut [u8]) -> usize {
    use std::arch::x86_64::*;
    let (input, sums) = (input.as_chunks::<32>().0, sums.as_chunks_mut::<32>().0);
    // SAFETY: each load and store is of exactly one array, and needs no alignment.
    unsafe {
        let low = _mm256_broadcastsi128_si256(_mm_loadu_si128(low.as_ptr().cast()));
        let high = _mm256_broadcastsi128_si256(_mm_loadu_si128(high.as_ptr().cast()));
        let nibble = _mm256_set1_epi8(0x0f);
        for (input, sums) in input.iter().zip(&mut *sums) {
            let bytes = _mm256_loadu_si256(input.as_ptr().cast());
            let products = _mm256_xor_si256(
                _mm256_shuffle_epi8(low, _mm256_and_si256(bytes, nibble)),
                _mm256_shuffle_epi8(high, _mm256_and_si256(_mm256_srli_epi16::<4>(bytes), nibble)),
            );
            let sum = _mm256_xor_si256(_mm256_loadu_si256(sums.as_ptr().cast()), products);
            _mm256_storeu_si256(sums.as_mut_ptr().cast(), sum);
        }
    }
    32 * input.len().min(sums.len())
}
