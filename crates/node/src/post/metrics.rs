//! Metrics of posts, at the post and at its owner. Labels are addresses and ids, never a user's text.

use evencast_proto::post::{ClockState, Fitness, FleetStatus, Lending, PostStatus, ServiceStatus};

use super::status::Status;
use crate::metrics::{Page, sample};

fn clock_error_s(clock: ClockState) -> f64 {
    clock.error_us.map_or(f64::INFINITY, |us| f64::from(us) / 1e6)
}

impl Page {
    pub(crate) fn fleet(&mut self, fleet: &FleetStatus, is_stale: bool) {
        self.gauge("posts", "In the posts file", fleet.posts.len());
        self.gauge("posts_stale", "1 while the posts file on disk cannot be used", u8::from(is_stale));
        if !fleet.lenders.is_empty() {
            let out = fleet
                .lenders
                .iter()
                .filter(|lender| !matches!(lender.state, Lending::Lends | Lending::Late))
                .count();
            self.gauge("lenders_out", "Lenders whose posts cannot be borrowed, or that withhold", out);
            self.gauge("borrowing", "1 while keys go through borrowed posts", u8::from(fleet.is_borrowing));
        }
        if fleet.posts.is_empty() {
            return;
        }
        let late = [
            ("fault", fleet.late_for_a_fault),
            ("clock", fleet.late_for_a_clock),
            ("queue", fleet.late_for_a_queue),
            ("slow_post", fleet.late_for_a_slow_post),
            ("unlisted", fleet.late_as_unlisted),
            ("unreached", fleet.late_as_unreached),
            ("lopsided", fleet.late_as_lopsided),
            ("far", fleet.late_as_far),
            ("rough", fleet.late_as_rough),
        ];
        let late = late.map(|(cause, peers)| sample(&[("cause", &cause)], peers));
        self.table("posts_late_peers", "Peers that the fleet serves late", late);
        let mut each = |name, help, value: fn(&PostStatus) -> f64| {
            self.table(name, help, fleet.posts.iter().map(|it| sample(&[("post", &it.address)], value(it))));
        };
        each("post_fit", "1 while the post may serve", |it| f64::from(it.standing == Fitness::Fit));
        each("post_peers", "Peers that the post serves", |it| it.peers as f64);
        each("post_clock_error_seconds", "Its time source's bound", |it| clock_error_s(it.clock));
        each("post_clock_moved_seconds", "How far its clock has gained on the fleet's", |it| {
            it.clock_moved_us as f64 / 1e6
        });
        each("post_queue_seconds", "The queue in its own link", |it| f64::from(it.queue_us) / 1e6);
        each("post_expiry_timestamp_seconds", "When its delegation ends", |it| it.expires_s as f64);
    }
}

pub fn of_post(status: &Status) -> String {
    let (mut page, totals) = (Page::default(), &status.totals);
    page.gauge("uptime_seconds", "Since the post started", status.uptime_s);
    page.gauge(
        "clock_trusted",
        "1 unless the post has stood down for its clock",
        u8::from(status.clock.is_usable()),
    );
    page.gauge("clock_error_seconds", "The time source's bound", clock_error_s(status.clock));
    page.gauge(
        "roster_stale",
        "1 while the venue file on disk cannot be used",
        u8::from(status.roster_error.is_some()),
    );
    let mut each = |name, help, value: fn(&ServiceStatus) -> usize| {
        page.table(name, help, totals.owners.iter().map(|it| sample(&[("owner", &it.owner)], value(it))));
    };
    each("owner_linked", "1 while the owner is heard", |it| it.linked.into());
    each("owner_peers_served", "Peers that get the owner's copies from here", |it| it.peers_served);
    each("owner_peers_timed", "Peers whose anchors are timed from here", |it| it.peers_timed);
    let by_owner: Vec<_> = totals.owners.iter().map(|it| serde_json::json!(it.counters)).collect();
    for name in by_owner.iter().take(1).flat_map(|it| it.as_object()).flat_map(|it| it.keys()) {
        page.counter(name, by_owner.iter().filter_map(|it| it[name].as_u64()).sum::<u64>());
    }
    page.counters("sender_", &totals.sender);
    page.counters("socket_", &totals.sockets);
    page.lateness(&totals.lateness);
    page.finish()
}
