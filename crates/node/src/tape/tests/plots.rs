//! Faults that belong together, and would hardly ever be drawn one by one. Each round begins with one that it allows.

use rand::Rng;
use rand::seq::SliceRandom;

use super::campaign::Round;
use super::host::{Backup, Conduct};
use super::venue::Venue;

impl Round {
    pub fn plot(&self, venue: &mut Venue) {
        let mut others = venue.members();
        others.retain(|&it| it != self.suspect);
        others.shuffle(&mut venue.rng);
        match venue.hosts[self.suspect].conduct {
            Conduct::Twin(_) if self.ends_seats => self.serve_both_sides(venue, others),
            Conduct::Honest if self.loses_disk => self.return_among_laggards(venue, others),
            Conduct::Honest if self.ends_seats && self.least_clerks == 1 && venue.rng.random() => {
                replace_everyone(venue)
            }
            Conduct::Forging => {}
            _ if self.ends_seats => venue.hosts.iter().for_each(|it| it.disk.fail_syncs(4)),
            _ => {
                venue.hosts.iter().for_each(|it| it.disk.set_free(1000));
                venue.run(12_000);
            }
        }
        venue.run(6000);
    }

    fn return_among_laggards(&self, venue: &mut Venue, others: Vec<usize>) {
        let laggards = &others[..venue.rng.random_range(0..others.len())];
        laggards.iter().for_each(|&at| venue.hosts[at].side = 1);
        let is_empty = venue.rng.random();
        let backup =
            if is_empty { Backup::empty(&venue.roster) } else { venue.hosts[self.suspect].back_up() };
        venue.run(2000);
        venue.say(format!("the suspect is cut off with {laggards:?}; its disk is empty: {is_empty}"));
        venue.hosts[self.suspect].restore(&backup);
        venue.hosts[self.suspect].side = 1;
        venue.start(self.suspect);
    }

    /// Two clerks' keys are revoked. One twin stays with the old holders, and the other with the rest.
    fn serve_both_sides(&self, venue: &mut Venue, mut others: Vec<usize>) {
        others.retain(|&at| venue.roster.clerks().contains(&venue.hosts[at].id));
        let old = venue.hosts[self.suspect].roster.clone();
        others[..2].iter().for_each(|&at| venue.revoke(at));
        (venue.hosts[self.suspect].roster, venue.hosts[self.suspect].conduct) = (old, Conduct::Unaware);
        venue.hosts.iter_mut().for_each(|it| it.side = u8::from(it.conduct == Conduct::Unaware));
    }
}

/// Every clerk's key is revoked, and a member that has yet to run is to take over.
fn replace_everyone(venue: &mut Venue) {
    let mut clerks = venue.members();
    clerks.retain(|&at| venue.roster.clerks().contains(&venue.hosts[at].id));
    if venue.retention_bytes == super::campaign::WRAPPING {
        venue.run_until(40, |it| it.running().all(|(_, it)| it.reader.numbers().start > 0));
    }
    clerks.into_iter().for_each(|at| venue.revoke(at));
    let joiner = venue.admit();
    venue.name_clerks(&[joiner]);
}
