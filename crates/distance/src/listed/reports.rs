//! What other senders say that they have found, and which of it is worth this sender's probes.
//!
//! A member that hides behind a sender's own router can forge every hop that this sender sees. So a claim is *upheld*,
//! for every sender, once enough of the member's auditors have each seen it for themselves.
//!
//! Each sender *heeds* a secret few of the members, and looks into what they report. So a lone report draws two dozen
//! auditors, and a true one soon draws them all. An author answers for one claim at a time, and is not heeded again
//! until that claim is borne out or has lapsed. That bounds what false reports can cost.

use std::time::Duration;

use evencast_types::{Instant, NodeId};
use rustc_hash::FxHashMap;

use super::ways::{Mark, Parting};

/// A sender repeats a report that still holds twice in this time.
pub(super) const REPORT_LASTS: Duration = Duration::from_secs(1800);
const MOST_BY_ONE_AUTHOR: u8 = 128;
/// How many claims are looked into at once, and for how long at most.
const AT_ONCE: usize = 6;
const LONGEST_LOOK: Duration = Duration::from_secs(180);

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, PartialOrd, Ord)]
pub(super) enum Claim {
    /// The way to this member is not the way to the rest of its subnet.
    Astray(NodeId, Parting),
    /// It may not be, since some routers were on only one of the two.
    Doubted(NodeId),
    /// The way to this member's subnet no longer passes its anchor.
    Outdated(NodeId),
}

impl Claim {
    pub fn member(self) -> NodeId {
        let (Self::Astray(id, _) | Self::Doubted(id) | Self::Outdated(id)) = self;
        id
    }

    /// Those that an audit of the member looks into.
    pub fn of_its_address(id: NodeId) -> [Self; 3] {
        [Self::Astray(id, Parting::Above), Self::Astray(id, Parting::AtLastRouter), Self::Doubted(id)]
    }
}

pub(super) struct Report {
    pub lapses: Instant,
    pub is_by_auditor: bool,
    /// Its author is heeded, and the claim has not been looked into since it came. So a member that moves and goes back
    /// does not disgrace everyone who saw that.
    pub is_prompt: bool,
    /// Those of a ballot.
    pub marks: Vec<Mark>,
}

#[derive(Clone, Copy, Default)]
struct Author {
    reports: u8,
    answers_for: Option<Claim>,
}

#[derive(Default)]
pub(super) struct Reports {
    by_claim: FxHashMap<Claim, FxHashMap<NodeId, Report>>,
    authors: FxHashMap<NodeId, Author>,
    /// Those that are being looked into, and until when.
    open: FxHashMap<Claim, Instant>,
    tidy_at: Instant,
    has_news: bool,
}

impl Reports {
    pub fn add(&mut self, author: NodeId, claim: Claim, report: Report) {
        let known = self.authors.entry(author).or_default();
        let is_renewed = self.by_claim.get(&claim).is_some_and(|it| it.contains_key(&author));
        if is_renewed || known.reports < MOST_BY_ONE_AUTHOR {
            known.reports += u8::from(!is_renewed);
            self.has_news |= report.is_prompt && known.answers_for.is_none();
            self.by_claim.entry(claim).or_default().insert(author, report);
        }
    }

    /// How many of the member's auditors make the claim.
    pub fn auditors(&self, claim: Claim) -> usize {
        self.by_claim.get(&claim).map_or(0, |all| all.values().filter(|it| it.is_by_auditor).count())
    }

    /// The standing ballots on a member.
    pub fn ballots(&self, id: NodeId) -> impl Iterator<Item = &Report> {
        self.by_claim.get(&Claim::Doubted(id)).into_iter().flat_map(|all| all.values())
    }

    pub fn ballot_of(&self, author: Option<NodeId>, id: NodeId) -> Option<&Report> {
        self.by_claim.get(&Claim::Doubted(id))?.get(&author?)
    }

    /// How many of the member's auditors name the mark.
    pub fn votes(&self, id: NodeId, mark: &Mark) -> usize {
        self.ballots(id).filter(|it| it.is_by_auditor && it.marks.contains(mark)).count()
    }

    pub fn is_open(&self, claim: Claim) -> bool {
        self.open.contains_key(&claim)
    }

    pub fn open(&self) -> impl ExactSizeIterator<Item = Claim> {
        self.open.keys().copied()
    }

    /// Ends looks that have got nowhere, and now and then forgets old reports. True if it has done that too.
    pub fn tidy(&mut self, now: Instant) -> bool {
        let open = self.open.len();
        self.open.retain(|_, until| now < *until);
        self.has_news |= self.open.len() < open;
        if now < self.tidy_at {
            return false;
        }
        (self.tidy_at, self.has_news) = (now + REPORT_LASTS / 8, true);
        self.by_claim.values_mut().for_each(|all| all.retain(|_, report| now < report.lapses));
        self.by_claim.retain(|_, all| !all.is_empty());
        let old = std::mem::take(&mut self.authors);
        for (&claim, author) in
            self.by_claim.iter().flat_map(|(claim, all)| all.keys().map(move |it| (claim, it)))
        {
            let known = self.authors.entry(*author).or_default();
            known.reports += 1;
            known.answers_for = known.answers_for.or(old[author].answers_for.filter(|&it| it == claim));
        }
        true
    }

    /// The next claim to look into, of those that are `wanted`. The one that most auditors make comes first, but
    /// one that `enough` make can wait until there is nothing else to do, unless it needs more ballots.
    pub fn pick(
        &mut self,
        now: Instant,
        enough: usize,
        wanted: impl Fn(&Self, Claim) -> bool,
    ) -> Option<Claim> {
        if self.open.len() >= AT_ONCE || !std::mem::take(&mut self.has_news) {
            return None;
        }
        let is_free =
            |(id, report): &(&NodeId, &Report)| report.is_prompt && self.authors[id].answers_for.is_none();
        let waiting = self.by_claim.iter().filter(|it| !self.is_open(*it.0));
        let prompted = waiting.filter_map(|(&claim, all)| Some((claim, *all.iter().find(is_free)?.0)));
        let ranked = prompted.filter(|it| wanted(self, it.0)).map(|(claim, author)| {
            let needs_ballots = matches!(claim, Claim::Doubted(_));
            (Some(self.auditors(claim)).filter(|&count| count < enough || needs_ballots), claim, author)
        });
        let (_, claim, author) = ranked.max().filter(|it| it.0.is_some() || self.open.is_empty())?;
        self.authors.entry(author).or_default().answers_for = Some(claim);
        self.dismiss_prompts(claim);
        self.open.insert(claim, now + LONGEST_LOOK);
        self.has_news = true;
        Some(claim)
    }

    /// The reports so far prompt no further look.
    pub fn dismiss_prompts(&mut self, claim: Claim) {
        let reports = self.by_claim.get_mut(&claim).into_iter().flat_map(|all| all.values_mut());
        reports.for_each(|report| report.is_prompt = false);
    }

    /// Ends the look into a claim.
    pub fn close(&mut self, claim: Claim) {
        self.has_news |= self.open.remove(&claim).is_some();
    }

    /// The claim has been borne out, or no longer matters, so those who answer for it are heeded again.
    pub fn release_authors(&mut self, claim: Claim) {
        for author in self.by_claim.get(&claim).into_iter().flat_map(|all| all.keys()) {
            self.authors.entry(*author).or_default().answers_for.take_if(|it| *it == claim);
        }
        self.has_news = true;
    }

    /// Forgets who has made the claim.
    pub fn withdraw(&mut self, claim: Claim) {
        self.close(claim);
        self.release_authors(claim);
        self.by_claim.remove(&claim);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn report(is_by_auditor: bool, is_prompt: bool) -> Report {
        Report { lapses: Instant::ZERO + REPORT_LASTS, is_by_auditor, is_prompt, marks: Vec::new() }
    }

    fn look_in_vain(reports: &mut Reports) -> usize {
        let look = || reports.pick(Instant::ZERO, 56, |_, _| true).inspect(|&claim| reports.close(claim));
        std::iter::from_fn(look).count()
    }

    #[test]
    fn a_heeded_liar_gets_one_look_however_much_it_reports_and_keeps_no_true_report_waiting() {
        let mut reports = Reports::default();
        let lie = |reports: &mut Reports| {
            for (author, victim) in (0..600).flat_map(|author| (0..200).map(move |it| (author, 1000 + it))) {
                reports.add(NodeId(author), Claim::Doubted(NodeId(victim)), report(false, author % 10 == 0));
            }
        };
        lie(&mut reports);
        assert_eq!(look_in_vain(&mut reports), 60);
        reports.tidy(Instant::ZERO);
        lie(&mut reports);
        reports.add(NodeId(700), Claim::Doubted(NodeId(5)), report(false, true));
        assert_eq!(reports.pick(Instant::ZERO, 56, |_, _| true), Some(Claim::Doubted(NodeId(5))));
        assert_eq!(look_in_vain(&mut reports), 0);
    }

    #[test]
    fn an_author_is_prompt_again_once_its_claim_is_borne_out() {
        let (mut reports, [first, second]) =
            (Reports::default(), [1, 2].map(|it| Claim::Doubted(NodeId(it))));
        reports.add(NodeId(0), first, report(true, true));
        assert_eq!(look_in_vain(&mut reports), 1);
        reports.add(NodeId(0), second, report(true, true));
        assert_eq!(look_in_vain(&mut reports), 0);
        reports.release_authors(first);
        assert_eq!(reports.pick(Instant::ZERO, 56, |_, claim| claim != first), Some(second));
    }

    #[test]
    fn a_decoy_that_many_have_seen_silences_one_of_them_and_does_not_hide_a_later_move() {
        let mut reports = Reports::default();
        (0..50)
            .for_each(|author| reports.add(NodeId(author), Claim::Doubted(NodeId(99)), report(true, true)));
        assert_eq!(look_in_vain(&mut reports), 1);
        reports.add(NodeId(50), Claim::Doubted(NodeId(99)), report(true, true));
        assert_eq!(look_in_vain(&mut reports), 1);
    }

    #[test]
    fn each_auditor_counts_once_until_its_report_lapses_and_nobody_else_counts() {
        let (mut reports, claim) = (Reports::default(), Claim::Doubted(NodeId(3999)));
        (0..6000).for_each(|nth| reports.add(NodeId(nth % 600), claim, report(nth % 600 < 25, true)));
        assert_eq!((reports.auditors(claim), reports.auditors(Claim::Outdated(NodeId(3999)))), (25, 0));
        reports.tidy(Instant::ZERO + REPORT_LASTS);
        assert_eq!(reports.auditors(claim), 0);
    }
}
