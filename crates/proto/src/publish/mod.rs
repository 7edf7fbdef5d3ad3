//! An order's way out: batch, log, calendar and burst.

mod aged;
pub(crate) mod audience;
pub(crate) mod booking;
pub(crate) mod burst;
pub(crate) mod calendar;
mod carry;
pub(crate) mod denial;
mod earlier_ids;
pub(crate) mod filling;
pub(crate) mod hold;
pub(crate) mod link_use;
pub(crate) mod offers;
pub(crate) mod order_ids;
mod past;
pub(crate) mod planner;
pub(crate) mod publisher;
pub(crate) mod throttle;
