//! What a publisher gains on the tape by skipping its hold.

use std::time::Duration;

use evencast_clerks::{News, Races, Venue};
use evencast_types::NodeId;

use crate::{assert_live, late, plan, warm};

fn race(auction_ms: u64, news: News) -> Races {
    let mut plan = plan(70, 7, 7);
    plan.terms.auction = Duration::from_millis(auction_ms);
    let mut venue = warm(Venue::new(plan));
    let races = venue.race(news, [16, 17, 18, 19].map(NodeId), 12);
    assert_live(&mut venue, 2000);
    assert_eq!(late(&venue), 0);
    races
}

#[test]
fn without_auctions_a_skipped_hold_gains_nearly_the_hold_and_no_more() {
    let races = race(0, News::Order);
    assert!(races.won == 12 && (100..=112).contains(&races.mean_gain.as_millis()), "{races:?}");
}

#[test]
fn in_auctions_every_answer_to_an_order_ties() {
    // The second is no multiple of a block's length.
    for auction_ms in [300, 170] {
        assert_eq!(race(auction_ms, News::Order).won, 0);
    }
}

#[test]
fn an_auction_shorter_than_the_hold_leaves_a_gain() {
    assert_eq!(race(100, News::Order).won, 12);
}

/// This one is a stated limit.
#[test]
fn in_auctions_a_cheat_still_wins_on_outside_news_that_comes_during_the_hold() {
    let races = race(300, News::Outside);
    assert!((1..=8).contains(&races.won), "{races:?}");
}

#[test]
#[should_panic(expected = "limit 83.8")]
fn in_auctions_every_answer_to_outside_news_ties() {
    assert_eq!(race(300, News::Outside).won, 0, "limit 83.8");
}
