//! An order that reaches its node too late is refused, and so are all that follow it. If the next try began with an order
//! that is nearly as old, a backlog would never get through. So each such try gives up more of the oldest.

use std::time::Duration;

const LEAST: Duration = Duration::from_millis(20);
const MOST: Duration = Duration::from_secs(2);

/// The time that an order must have left, to be sent again.
#[derive(Clone, Copy, Default)]
pub struct Margin(Duration);

impl Margin {
    pub fn widen(&mut self) -> Duration {
        self.0 = (2 * self.0).clamp(LEAST, MOST);
        self.0
    }
}
