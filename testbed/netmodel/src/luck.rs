//! Randomness as a function of the packet, so that other traffic cannot shift it.

/// Combines two numbers into one that looks unrelated to both (the finaliser of SplitMix64).
#[inline]
pub const fn mix(a: u64, b: u64) -> u64 {
    let mut x = a.wrapping_mul(0x9e37_79b9_7f4a_7c15).rotate_left(23).wrapping_add(b);
    x = (x ^ (x >> 30)).wrapping_mul(0xbf58_476d_1ce4_e5b9);
    x = (x ^ (x >> 27)).wrapping_mul(0x94d0_49bb_1331_11eb);
    x ^ (x >> 31)
}

/// What a draw decides. Each use of one packet's luck is independent of the others.
#[derive(Clone, Copy)]
pub(crate) enum Use {
    Loss = 1,
    Reorder,
    Duplicate,
    Jitter,
    Lag,
    IcmpTime,
    Reply,
    Neighbour,
    Leak,
    Held,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Luck(pub u64);

impl Luck {
    #[inline]
    pub fn with(self, salt: u64) -> Self {
        Self(mix(self.0, salt))
    }

    /// Uniform in (0, 1].
    #[inline]
    pub fn unit(self, purpose: Use) -> f64 {
        ((mix(self.0, purpose as u64) >> 11) + 1) as i64 as f64 / (1u64 << 53) as f64
    }

    #[inline]
    pub fn strikes(self, purpose: Use, chance: f64) -> bool {
        chance > 0.0 && self.unit(purpose) <= chance
    }

    #[inline]
    pub fn exponential_ns(self, purpose: Use, mean_ns: u32) -> u64 {
        (-(self.unit(purpose) as f32).ln() * mean_ns as f32) as u64
    }

    pub fn between_ns(self, purpose: Use, (least_ns, most_ns): (u32, u32)) -> u64 {
        u64::from(least_ns) + (self.unit(purpose) * f64::from(most_ns - least_ns)) as u64
    }
}
