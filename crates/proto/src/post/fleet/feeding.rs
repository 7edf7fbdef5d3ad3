//! Every batch's way from its owner to the posts.

use std::time::Duration;

use evencast_types::{NodeId, Now};
use rand::Rng;

use super::Fleet;
use crate::crypto::Suite;
use crate::post::feed::{self, Feeding};
use crate::post::haul;
use crate::publish::burst::{self, Burst, Payload};
use crate::publish::planner::Planner;
use crate::wire::Lane;
use crate::wire::batch::Batch;

impl<S: Suite> Fleet<S> {
    /// How long before its instant a batch must be booked, for every post to have it in time.
    pub fn lead(&self) -> Duration {
        let serving = self.posts.iter().filter(|post| post.serves() && post.lead() <= post.most_lead);
        serving.map(|post| post.lead() + feed::SLACK).max().unwrap_or_default()
    }

    /// Books the way of `batch` to each post that serves a peer. `instant` has the name by which posts know it.
    pub fn load(&mut self, now: Now, me: NodeId, planner: &mut Planner, batch: &Batch, instant: Now) {
        self.heed_own_step(now);
        if self.posts.is_empty() || !self.clock.state().is_usable() {
            return;
        }
        let payload = |frames| {
            self.hauled += 1;
            Payload { lane: Lane::Body, counter: self.hauled, frames }
        };
        let Now { mono: instant, wall: named } = instant;
        let payloads: Vec<_> =
            haul::load::<S>(batch, named, self.rng.random()).into_iter().map(payload).collect();
        for post in self.posts.iter_mut().filter(|post| post.serves()) {
            // A post books batches as they come, so they must keep their order when its haul changes.
            post.fed_at = post.fed_at.max(feed::time(instant, post.lead() + planner.haul_time));
        }

        // What a sibling passes on is marked for one post, and a burst has one mark.
        let serving = self.posts.iter().filter(|post| post.serves());
        let (detoured, straight): (Vec<_>, Vec<_>) = serving.partition(|post| post.detoured_haul().is_some());
        for posts in detoured.chunks(1).chain([&straight[..]]) {
            let (mut links, mut feedings, mut mark) = (Vec::new(), Vec::new(), None);
            for post in posts {
                let Some(channel) = &post.channel else { continue };
                let via = post.detoured_haul().and(post.detour).and_then(|it| self.post(it.via));
                mark = via.map(|_| post.number);
                let feeding = |payload| Feeding { at: post.fed_at, post: links.len(), payload };
                feedings.extend((0..payloads.len()).map(feeding));
                let address = via.unwrap_or(post).delegation.address;
                links.push(Some(burst::SealedTo {
                    source_port: None,
                    address,
                    cipher: channel.send.clone(),
                }));
            }
            let burst =
                feed::book((now.mono, instant), me, planner, links.into(), payloads.clone(), feedings);
            self.hauls.extend(burst.map(|burst| Burst { post: mark, ..burst }));
        }
    }
}
