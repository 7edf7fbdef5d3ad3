//! What each reply, or silence, changes in the tree.

use std::time::Duration;

use evencast_types::{Instant, NodeId};

use super::branches::Flow;
use super::gauge::Gauge;
use super::probing::{Errand, Half, Suspect, Task};
use super::{HopId, Tree};
use crate::JUMP_US;
use crate::prober::Heard;

/// If two paths in five had unequal branches, this many flows would hardly ever all agree.
const AGREEING_TO_PRESUME: u32 = 32;
const UNEQUAL_GROUPS_TO_DOUBT: u32 = 3;
const UNEQUAL_GROUPS_TO_GAUGE: u32 = 24;
/// A probe that went unanswered, or showed a jump, is repeated within this time. Senders come to that a
/// whole sweep apart, so it starts no rush.
const FOLLOW_UP: Duration = Duration::from_secs(4);
const TRIES_TO_CLEAR: u8 = 3;
/// Hops whose round trips differ by less than this may be in one city, and share a route change.
const SAME_CITY_US: i32 = 1500;

impl Tree {
    /// `urgency` is the time over which a follow-up probe must be spread.
    pub fn handle_answer(&mut self, now: Instant, errand: Errand, heard: Option<Heard>, urgency: Duration) {
        let Errand { hop: id, task, paired } = errand;
        let is_the_reply =
            |heard: &Heard| if matches!(task, Task::Flow(_)) { heard.expired() } else { heard.arrived() };
        let Some(heard) = heard.filter(is_the_reply) else { return self.miss(now, id, task) };
        if task == Task::Watch {
            self.watch(now, id, heard, urgency);
        }
        let half = if task == Task::Watch {
            Half::Watch(self.reference(id, heard))
        } else {
            Half::Other(task, heard)
        };
        if paired {
            match (self.hop_mut(id).turns.half.replace(half), half) {
                (Some(Half::Watch(watched)), Half::Other(task, heard))
                | (Some(Half::Other(task, heard)), Half::Watch(watched)) => {
                    self.hop_mut(id).turns.half = None;
                    self.compare(id, task, heard, heard.rtt_us - watched, true);
                }
                _ => {}
            }
        } else if let Some(gauge) = self.hop(id).measured.gauge.filter(|_| task != Task::Watch) {
            self.compare(id, task, heard, heard.rtt_us - gauge.level, false);
        }
    }

    /// What a flow that left with this `Watch` is measured against.
    fn reference(&self, id: HopId, watched: Heard) -> i32 {
        let hop = self.hop(id);
        hop.measured.gauge.filter(|_| !hop.beacon.echo).map_or(watched.rtt_us, |gauge| gauge.level)
    }

    fn miss(&mut self, now: Instant, id: HopId, task: Task) {
        // One lost packet should not cost a whole sweep.
        if task == Task::Watch && self.hop(id).turns.misses == 0 {
            self.hasten(now, id, FOLLOW_UP.min(self.sweep.period() / 2));
        }
        // Nobody has tried whether a gate answers ping.
        if task == Task::Watch && !self.hop(id).heard && self.hop(id).turns.misses == 1 && self.is_transit(id)
        {
            self.hop_mut(id).beacon.echo = false;
        }
        let turns = &mut self.hop_mut(id).turns;
        match task {
            Task::Watch => turns.misses = turns.misses.saturating_add(1),
            Task::Sound { echo: true, .. } => {}
            Task::Sound { .. } | Task::Flow(_) => turns.udp_misses = turns.udp_misses.saturating_add(1),
        }
        if turns.suspect.is_some_and(|suspect| suspect.task == task) {
            self.weaken_suspicion(id);
        }
        self.refresh(id);
    }

    fn watch(&mut self, now: Instant, id: HopId, heard: Heard, urgency: Duration) {
        let (old_shift, old_belief) = (self.shift(Some(id)), self.believed(id));
        let (rtt, hops) = (heard.rtt_us, heard.depth.unwrap_or(heard.hops_back + 1));
        let hop = self.hop_mut(id);
        // After a restart, a reply that a queue has delayed must not vouch for the saved figure.
        let is_slow = hop.measured.gauge.is_some_and(|saved| rtt > saved.level + JUMP_US);
        (hop.heard, hop.turns.misses) = (hop.heard || !is_slow, 0);
        let rerouted = hop.measured.gauge.is_some_and(|old| old.hops != hops);
        if !rerouted && self.came_back_the_slow_way(id, rtt) {
            self.refresh(id);
            return;
        }
        let gauge = &mut self.hop_mut(id).measured.gauge;
        let jumped = gauge.as_mut().is_some_and(|gauge| gauge.sample(rtt, hops));
        gauge.get_or_insert(Gauge::new(rtt, hops));
        if rerouted {
            self.hop_mut(self.leader(id)).measured.branches.depths = None;
        }
        self.meet_neighbours(now, id);
        let has_other_hops = self.guard_link(id, rtt, hops);
        self.settle_children(id, old_shift, rerouted);

        let parent = self.hop_before(id);
        match parent {
            Some(parent) if self.rose_with(id, parent) => self.corroborate(parent),
            Some(parent) if rerouted && has_other_hops => self.hasten(now, parent, urgency.min(FOLLOW_UP)),
            Some(parent) if jumped || rerouted => self.hasten(now, parent, urgency),
            None if jumped => self.hasten(now, id, urgency.min(FOLLOW_UP)),
            _ => {}
        }
        if self.hop(id).children.iter().any(|&child| self.rose_with(child, id)) {
            self.corroborate(id);
        }
        let moved = self.refresh(self.leader(id));
        // A rise that an alarm foretold is news for the traders before it is mended.
        let is_foretold = jumped && !self.hop(id).turns.is_unhurried(now - Duration::from_secs(1));
        let is_unmended = self.believed(id).is_some_and(|believed| rtt > believed + 2 * JUMP_US);
        self.count_moved(now, if is_foretold && is_unmended { self.peers_behind(id) } else { moved });
        if let Some(old_belief) = old_belief.filter(|_| moved > 0 && parent.is_none()) {
            self.hasten_neighbours(now, id, old_belief, urgency);
        }
    }

    /// An error's checksum varies, so unlike an echo it may come back by either branch. The quicker one
    /// sets the level.
    fn came_back_the_slow_way(&mut self, id: HopId, rtt: i32) -> bool {
        let (hop, branches) = (self.hop(id), self.hop(self.leader(id)).measured.branches);
        let has_one_way = !branches.are_unequal() && (branches.are_known() || self.census.presumes_equal);
        let Some(gauge) = hop.measured.gauge.filter(|_| !hop.beacon.echo && !has_one_way) else {
            return false;
        };
        let fall = gauge.level - rtt;
        if (JUMP_US..branches.full_width() + JUMP_US).contains(&fall) {
            self.move_offsets(id, fall);
        }
        fall < -JUMP_US && self.believed(id).is_some_and(|believed| rtt > believed + JUMP_US)
    }

    /// True if the link seems to have other hops than it had, which only the parent's next sample can confirm.
    fn guard_link(&mut self, id: HopId, rtt: i32, hops: u8) -> bool {
        let parent = self.hop_before(id);
        let shift = self.shift(parent);
        let before = parent.map(|parent| (self.hop(parent).measured.gauge, self.hop(parent).turns.misses));
        let guard = &mut self.hop_mut(id).measured.guard;
        guard.sample(rtt, shift);
        match (parent, before) {
            (Some(parent), Some((Some(gauge), _))) => {
                // This link is as it was, so the parent's hops are too, and any sibling's new hop is its own.
                if !guard.has_hops(i16::from(hops) - i16::from(gauge.hops)) {
                    return true;
                }
                self.compare_links(parent, true);
            }
            (_, Some((None, 0))) => {}
            _ => {
                guard.settle(shift);
                guard.compare_hops(Some(hops.into()), rtt, shift);
            }
        }
        false
    }

    /// Lets the links behind `id` start afresh if they have other hops than they had.
    fn compare_links(&mut self, id: HopId, is_current: bool) {
        let (Some(gauge), shift) = (self.hop(id).measured.gauge, self.shift(Some(id))) else { return };
        for index in 0..self.hop(id).children.len() {
            let measured = &mut self.hop_mut(self.hop(id).children[index]).measured;
            if let Some(own) = measured.gauge.filter(|own| own.hops > 1) {
                let link_hops = is_current.then(|| i16::from(own.hops) - i16::from(gauge.hops));
                measured.guard.compare_hops(link_hops, own.level, shift);
            }
        }
    }

    fn peers_behind(&self, id: HopId) -> usize {
        let hop = self.hop(id);
        hop.peers.len() + hop.children.iter().map(|&child| self.peers_behind(child)).sum::<usize>()
    }

    fn corroborate(&mut self, id: HopId) {
        self.hop_mut(id).measured.gauge.iter_mut().for_each(Gauge::corroborate);
    }

    /// Whether the child's level has risen by what its parent's has on one sample.
    fn rose_with(&self, child: HopId, parent: HopId) -> bool {
        let rise = |id| Some(self.hop(id).measured.gauge?.level - self.believed(id)?);
        let in_doubt = self.hop(parent).measured.gauge.is_some_and(|gauge| gauge.is_in_doubt());
        in_doubt
            && rise(child)
                .zip(rise(parent))
                .is_some_and(|(own, its)| its > JUMP_US && (own - its).abs() < JUMP_US)
    }

    fn settle_children(&mut self, id: HopId, old_shift: i32, rerouted: bool) {
        let (Some(gauge), Some(believed)) = (self.hop(id).measured.gauge, self.believed(id)) else { return };
        let (shift, slack) = (self.shift(Some(id)), self.hop(id).measured.branches.full_width());
        let is_steady = !gauge.is_in_doubt() && self.is_transit(id);
        let slack = slack.max(if self.census.presumes_equal { 0 } else { self.census.widest_us }) + JUMP_US;
        for index in 0..self.hop(id).children.len() {
            let measured = &mut self.hop_mut(self.hop(id).children[index]).measured;
            let Some(own) = measured.gauge.filter(|own| own.hops > 1) else { continue };
            measured.guard.settle(shift.min(old_shift));
            // A floor nearer than the parent dates from before a rise that the parent's samples missed.
            let is_stale = measured.guard.believed(shift).is_some_and(|floor| floor < believed - slack);
            if is_stale && is_steady && (own.level - believed) > -slack {
                measured.guard.restart(own.level, shift);
            }
        }
        self.compare_links(id, !rerouted);
    }

    fn hasten_neighbours(&mut self, now: Instant, id: HopId, old_rtt: i32, urgency: Duration) {
        if urgency >= self.sweep.period() {
            return;
        }
        for other in (0..self.hops.len() as HopId).filter(|&other| other != id) {
            let hop = self.hop(other);
            let is_near =
                hop.measured.gauge.is_some_and(|gauge| (gauge.level - old_rtt).abs() < SAME_CITY_US);
            if is_near && !hop.children.is_empty() && hop.turns.is_unhurried(now) {
                self.hasten(now, other, urgency);
            }
        }
    }

    /// The beacon's own flow has been found lower by `fall`, and the others have not moved.
    fn move_offsets(&mut self, id: HopId, fall: i32) {
        let hop = &mut self.hops[id as usize];
        hop.measured.range = hop.measured.range.moved(fall);
        hop.measured.range.include(0);
        for peer in &hop.peers {
            let flow = &mut self.peers[peer.index()].flow;
            flow.range = flow.range.moved(fall);
        }
    }

    fn compare(&mut self, id: HopId, task: Task, heard: Heard, deviation: i32, paired: bool) {
        match task {
            Task::Watch => {}
            Task::Sound { .. } => self.sound(id, task, heard, deviation, paired),
            Task::Flow(peer) if self.peers[peer.index()].hop.and_then(|it| self.flow_hop(it)) == Some(id) => {
                self.time_flow(id, peer, heard, deviation, paired);
            }
            Task::Flow(_) => {}
        }
        self.refresh_group(id);
    }

    fn sound(&mut self, id: HopId, task: Task, heard: Heard, deviation: i32, paired: bool) {
        let (leader, behind) = (self.leader(id), u8::from(self.hop(id).parent.is_some()));
        if let Some(depth) = heard.depth {
            self.hop_mut(id).turns.udp_misses = 0;
            if depth > 1 + behind {
                self.include_depth(leader, depth - behind);
            }
        }
        let spread = self.hop(leader).measured.branches.spread;
        let suspect = self.hop(id).turns.suspect.filter(|suspect| suspect.task == task);
        let is_retry = suspect.is_some();
        if deviation.abs() > spread + JUMP_US {
            // A branch repeats its delay, and a stall does not.
            if !(paired && suspect.is_some_and(|it| (it.deviation - deviation).abs() < JUMP_US / 2)) {
                let tries = suspect.map_or(0, |it| it.tries);
                self.hop_mut(id).turns.suspect = Some(Suspect { task, deviation, tries });
                return;
            }
            self.hop_mut(id).turns.suspect = None;
            self.widen(leader, deviation.abs());
        } else if is_retry {
            self.weaken_suspicion(id);
        }
        self.include_flow(id, deviation);
        self.census.agreeing += u32::from(!is_retry);
        let census = self.census;
        if !census.presumes_equal
            && census.unequal_groups == 0
            && census.agreeing >= AGREEING_TO_PRESUME
            && self.hops.iter().all(|hop| hop.turns.suspect.is_none())
        {
            self.census.presumes_equal = true;
            self.refresh_all();
        }
    }

    /// A flow timed at a TTL that is now known to be too deep may have been answered by its peer.
    fn include_depth(&mut self, leader: HopId, depth: u8) {
        let branches = &mut self.hop_mut(leader).measured.branches;
        let is_nearer = branches.depths.is_some_and(|(least, _)| depth < least);
        branches.include_depth(depth);
        if is_nearer {
            let hops = self.hop(leader).children.iter().chain([&leader]);
            let peers: Vec<NodeId> = hops.flat_map(|&hop| self.hop(hop).peers.clone()).collect();
            peers.into_iter().for_each(|peer| self.peers[peer.index()].flow = Flow::default());
        }
    }

    fn include_flow(&mut self, id: HopId, deviation: i32) {
        let leader = self.leader(id);
        let branches = &mut self.hop_mut(leader).measured.branches;
        branches.flows = branches.flows.saturating_add(1);
        let measured = &mut self.hop_mut(id).measured;
        measured.flows = measured.flows.saturating_add(1);
        measured.range.include(deviation);
    }

    fn weaken_suspicion(&mut self, id: HopId) {
        let suspect = &mut self.hop_mut(id).turns.suspect;
        *suspect =
            suspect.map(|it| Suspect { tries: it.tries + 1, ..it }).filter(|it| it.tries < TRIES_TO_CLEAR);
    }

    /// Enough paths have shown unequal branches that a wider one is unlikely.
    pub fn knows_widest_branch(&self) -> bool {
        self.census.unequal_groups >= UNEQUAL_GROUPS_TO_GAUGE
    }

    fn widen(&mut self, leader: HopId, spread: i32) {
        let old = std::mem::replace(&mut self.hop_mut(leader).measured.branches.spread, spread);
        let census = &mut self.census;
        census.unequal_groups += u32::from(old == 0);
        census.presumes_equal &= census.unequal_groups < UNEQUAL_GROUPS_TO_DOUBT;
        if !census.presumes_equal && spread > census.widest_us
            || census.unequal_groups == UNEQUAL_GROUPS_TO_DOUBT
        {
            census.widest_us = census.widest_us.max(spread);
            self.refresh_all();
        }
    }

    fn time_flow(&mut self, id: HopId, peer: NodeId, heard: Heard, deviation: i32, paired: bool) {
        let (hop, leader) = (self.hop(id), self.leader(id));
        let branches = self.hop(leader).measured.branches;
        // Where branches meet at a gate, each shows it under another address. The hop after it is real too.
        let next = self.peers[peer.index()].next;
        let is_from_hop = [hop.address, next].contains(&Some(heard.from));
        let is_from_before = hop.parent.is_none() || self.hop(leader).address == Some(heard.from);
        self.hop_mut(id).turns.udp_misses = 0;
        let flow = &mut self.peers[peer.index()].flow;
        if !is_from_hop {
            // A real router that is not the last one proves that the next is real too.
            match branches.depths {
                Some((least, most))
                    if is_from_before
                        && least + flow.longer_by < (most + u8::from(next.is_some())).max(least + 1) =>
                {
                    flow.longer_by += 1
                }
                _ => flow.misses = flow.misses.saturating_add(1),
            }
            return;
        }
        // No flow is credited more than the slowest that the beacon itself has shown.
        let deviation = deviation.min(branches.full_width());
        if !branches.are_unequal() {
            *flow = Flow { longer_by: flow.longer_by, ..Flow::default() };
            if paired && deviation < -JUMP_US {
                flow.include(deviation);
            }
            return;
        }
        let is_new_level = deviation < flow.range.low - JUMP_US || deviation > flow.range.high + JUMP_US;
        if flow.is_resolved() && is_new_level {
            *flow = Flow { longer_by: flow.longer_by, ..Flow::default() };
        }
        flow.include(deviation);
        let gap = flow.range.width();
        if deviation.abs() <= branches.full_width() + JUMP_US {
            self.include_flow(id, deviation);
        }
        if gap > JUMP_US && gap <= branches.spread + JUMP_US {
            let known = &mut self.hop_mut(leader).measured.branches.gap;
            *known = (*known).max(gap);
        }
    }
}
