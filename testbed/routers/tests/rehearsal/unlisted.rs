//! Venues that list no sites, in which somebody once read early.

use crate::{Mode, unfairness};

#[test]
fn a_liar_that_slows_its_gateway_is_not_credited_the_way_through_its_citys_other_provider() {
    assert_eq!(unfairness(7055, 20, Mode::Pinned), [""; 0]);
}
