//! The erasure code's field: the library's own, with a quicker product of slices where the processor has one.

use reed_solomon_erasure::{Field, galois_8};

pub(super) struct Galois;

impl Field for Galois {
    const ORDER: usize = 256;
    type Elem = u8;

    fn add(a: u8, b: u8) -> u8 {
        galois_8::add(a, b)
    }

    fn mul(a: u8, b: u8) -> u8 {
        galois_8::mul(a, b)
    }

    fn div(a: u8, b: u8) -> u8 {
        galois_8::div(a, b)
    }

    fn exp(a: u8, n: usize) -> u8 {
        galois_8::exp(a, n)
    }

    fn zero() -> u8 {
        0
    }

    fn one() -> u8 {
        1
    }

    fn nth_internal(n: usize) -> u8 {
        n as u8
    }

    fn mul_slice(factor: u8, input: &[u8], out: &mut [u8]) {
        out.fill(0);
        Self::mul_slice_add(factor, input, out);
    }

    fn mul_slice_add(factor: u8, input: &[u8], out: &mut [u8]) {
        let done = evencast_arith::add_products(|byte| Self::mul(factor, byte), input, out);
        if done < input.len() {
            galois_8::mul_slice_xor(factor, &input[done..], &mut out[done..]);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_product_is_the_librarys() {
        for (factor, length) in (0..=255).zip(256..) {
            let input: Vec<_> = (0..length).map(|byte: usize| byte as u8).collect();
            let [mut ours, mut theirs] = [(); 2].map(|()| vec![factor; length]);
            Galois::mul_slice_add(factor, &input, &mut ours);
            galois_8::mul_slice_xor(factor, &input, &mut theirs);
            assert_eq!(ours, theirs);
        }
    }
}
