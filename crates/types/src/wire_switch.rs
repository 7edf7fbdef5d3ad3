//! Which wire a venue's nodes send.

/// The signers' choice: nodes send `wire` once block `from_block` is final, and until then the wire before it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct WireSwitch {
    wire: u8,
    from_block: u64,
}

impl WireSwitch {
    /// The wire of a roster that names none. No node can speak it and an earlier one.
    const FIRST: u8 = 4;
    /// The wire of this release, on which a new venue begins.
    pub const NEWEST: Self = Self { wire: 5, from_block: 0 };

    pub fn new(wire: u8, from_block: u64) -> Result<Self, String> {
        if wire < Self::FIRST + u8::from(from_block > 0) {
            return Err(format!("a venue cannot switch to or from a wire before {}", Self::FIRST));
        }
        if from_block >= 1 << 53 {
            return Err("a block's number is under 2^53".into());
        }
        Ok(Self { wire, from_block })
    }

    pub const fn wire(self) -> u8 {
        self.wire
    }

    /// Zero if the switch takes effect with its roster.
    pub fn block(self) -> u64 {
        self.from_block
    }

    /// The wire in force while the tape has so many blocks.
    pub fn wire_after(self, blocks: u64) -> u8 {
        self.wire - u8::from(self.from_block > 0 && blocks <= self.from_block)
    }

    /// Whether `wire`, or a later one, is in force while the tape has so many blocks. Whoever cannot know their number asks
    /// with 0 whether it surely is, and with `u64::MAX` whether it ever will be.
    pub fn is_in_force(self, wire: u8, blocks: u64) -> bool {
        self.wire_after(blocks) >= wire
    }

    /// Whether the frames and lanes of wire 5 may be sent while the tape has so many blocks.
    pub fn has_wire_5(self, blocks: u64) -> bool {
        self.is_in_force(5, blocks)
    }
}

impl Default for WireSwitch {
    fn default() -> Self {
        Self { wire: Self::FIRST, from_block: 0 }
    }
}
