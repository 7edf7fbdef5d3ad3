//! How many orders may be unanswered on one connection, where one refusal has them all sent again.
//!
//! An auction accepts its orders only as it closes, so a fixed limit would also limit each auction.

const AFTER_A_REFUSAL: usize = 1024;

/// There is no limit until the first refusal. Each order that is accepted then widens it by one.
#[derive(Clone, Copy, Default)]
pub struct Window(Option<usize>);

impl Window {
    pub const NARROW: Self = Self(Some(AFTER_A_REFUSAL));

    pub fn has_room(self, unanswered: usize) -> bool {
        self.0.is_none_or(|most| unanswered < most)
    }

    pub fn widen(&mut self) {
        self.0 = self.0.map(|most| most + 1);
    }
}
