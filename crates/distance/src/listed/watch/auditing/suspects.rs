//! Which members are audited first. Nothing here convicts one by itself.

use evencast_types::{Instant, NodeId};

use super::{AGAIN, Astray, FIRST_COMPARED, Ward};
use crate::Micros;
use crate::listed::Listed;
use crate::listed::scouts::NEWS;
use crate::listed::watch::tally::Seats;
use crate::listed::watch::word::Parting;
use crate::listed::watch::{Duty, Level};
use crate::probe::Heard;

/// No access link is this long, there and back.
const FAR: Micros = Micros(10_000);
pub(super) const ONE_VOTE: u32 = 1 << 16;
/// With so many votes, other watchers are sure of a move.
pub(super) const CONTESTED: u32 = 3 * ONE_VOTE;

impl Listed {
    /// What this node has seen counts for more than a few words. Each watcher has one vote, which is split among those
    /// that it accuses in any lot, so accusing everyone hides nobody.
    pub(super) fn suspicion(&self, duty: &Duty, ward: &Ward) -> (bool, bool, u32) {
        let tally = &self.watch.lots[&duty.lot].tally;
        let accusers = tally.suspecters(ward.id);
        let accusers = tally.watchers.iter().zip(0..).filter(|it| accusers & 1 << it.1 != 0);
        let votes = accusers.map(|it| ONE_VOTE / self.watch.accusations.get(it.0).map_or(1, |&it| it.max(1)));
        let votes = votes.sum();
        let is_open = self.peers[ward.id.index()].told_astray.is_none();
        (self.is_half_found(ward) || (is_open && votes >= CONTESTED), ward.is_odd && is_open, votes)
    }

    /// Whether an audit at the lot's desk goes before its looks. Through a flood those would take every turn for minutes.
    pub(in crate::listed::watch) fn has_keen_audit(&self, duty: &Duty) -> bool {
        let is_due = |ward: &Ward| duty.desk.begins(Level::Before, ward) <= self.now && self.is_keen_on(ward);
        duty.desk.lane.is_flooded(self.now)
            && (duty.desk.open.iter().any(|it| it.is_keen() && it.audit.is_ready())
                || (duty.desk.has_room(self.now) && duty.sites.iter().flat_map(|it| &it.wards).any(is_due)))
    }

    pub(super) fn is_keen_on(&self, ward: &Ward) -> bool {
        self.is_half_found(ward) || (ward.is_odd && ward.astray.is_none())
    }

    pub(in crate::listed::watch) fn count_accusations(&mut self, nth: usize) {
        let duty = &mut self.watch.duties[nth];
        duty.accusations = Default::default();
        for ward in duty.sites.iter().flat_map(|site| &site.wards).filter(|it| it.astray.is_none()) {
            let accusers = self.watch.lots[&duty.lot].tally.suspecters(ward.id);
            duty.accusations
                .iter_mut()
                .zip(0..)
                .for_each(|(count, seat)| *count += (accusers >> seat & 1) as u16);
        }
        self.watch.accusations.clear();
        for duty in &self.watch.duties {
            let counts = self.watch.lots[&duty.lot].tally.watchers.iter().zip(duty.accusations);
            for (&id, count) in counts.filter(|it| it.1 > 0) {
                *self.watch.accusations.entry(id).or_default() += u32::from(count);
            }
        }
    }

    /// A member that has moved far must answer late at the watchers near its listed site. Any member can, so by itself that only
    /// brings its audits forward.
    pub(in crate::listed::watch) fn handle_ward(&mut self, id: NodeId, heard: Option<Heard>) {
        let Some(((nth, site), ward)) = self.find_ward(id) else { return };
        let site = &mut self.watch.duties[nth].sites[site];
        let Some(gateway) = site.look.gateway.get() else { return };
        let (ward, slack) = (&mut site.wards[ward], NEWS * 2 + self.census.widest(gateway));
        // No host answers sooner than its site can, and a large venue takes minutes to screen its higher hops unprompted.
        let soonest = self.places[&site.key].standing.credit.map(|credit| credit.min(gateway));
        let is_near = !self.pace.is_small() && heard.zip(soonest).is_some_and(|it| it.0.rtt + slack < it.1);
        if is_near && !ward.is_odd {
            ward.suspect();
            // An audit that has yet to climb, and that no watcher has asked for, would be called off.
            ward.climb = Some(FIRST_COMPARED);
        }
        if is_near || heard.is_none_or(|it| it.rtt > gateway + slack) {
            ward.find_odd();
        }
        ward.is_far = heard.is_some_and(|it| it.rtt > gateway + FAR + self.census.widest(gateway));
        self.review_words(nth);
    }

    /// Another watcher may have accused the member. Its word prompts one audit, and none for a while if that is in vain.
    pub(in crate::listed::watch) fn heed_accusers(&mut self, id: NodeId) {
        let Some(((nth, site), ward)) = self.find_ward(id) else { return };
        let duty = &mut self.watch.duties[nth];
        if self.now >= duty.doubted.1 && duty.doubted.0 != 0 {
            duty.doubted.0 = 0;
            duty.sites.iter_mut().flat_map(|site| &mut site.wards).for_each(|ward| ward.heeded = 0);
        }
        let tally = &self.watch.lots[&duty.lot].tally;
        let own: Seats = self.me.and_then(|me| tally.seat_of(me)).map_or(0, |seat| 1 << seat);
        let ward = &mut duty.sites[site].wards[ward];
        let fresh = tally.suspecters(id) & !own & !duty.doubted.0 & !ward.heeded;
        ward.heeded |= fresh;
        if fresh != 0 && ward.due[Level::Upper as usize] != Instant::ZERO {
            ward.suspect();
        }
        let is_free = ward.astray.is_none_or(|it| it.parting < Parting::Above);
        if let Some((depth, _)) = ward.split.filter(|it| is_free && tally.is_a_move(id, it.1)) {
            ward.astray = Some(Astray { parting: Parting::Above, is_proven: false, depth, clears: 0 });
            ward.due = [self.now + AGAIN; 3];
            self.review_words(nth);
        }
    }
}
