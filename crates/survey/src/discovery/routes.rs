//! Whether a finding holds on this node's own route, which may differ from most watchers'.
//!
//! As in a survey, the reasoning asks for the replies that it lacks, and runs again from the top when they are in.

use std::net::Ipv4Addr;
use std::time::Duration;

use evencast_distance::probe::{Heard, Query};
use evencast_distance::{Listed, Micros, NOTICEABLE, Ttl};
use evencast_types::Instant;
use rand::Rng;
use rand::seq::IteratorRandom;
use rustc_hash::FxHashMap;

use super::count::{Finding, MOST_ANCHORS};
use super::lot::{Ward, lot_of};
use super::{Discovery, Purpose};

const PATIENCE: Duration = Duration::from_secs(1);
/// No site is taken to be more routers deep.
const DEEPEST_BORDER: Ttl = Ttl(8);
/// Hops that are this near may be in this node's own site, where all are about as far.
const IN_SITE: Micros = Micros(2000);
const MOST_HOPS_BACK: u8 = 5;
/// The routes out that are tried at once. Linux makes six errors in a burst.
const ROUTES_OUT: usize = 5;
/// Every sender may ask one router the same, so they spread that over this long for each member.
const SPREAD: Duration = Duration::from_millis(25);
/// Until a question is asked again. It doubles each time, up to the second.
const RESTS: [Duration; 2] = [Duration::from_secs(3), Duration::from_secs(100)];

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub(super) enum Question {
    /// How far short of the nearest of these anchors, which are far from their member, does the route to the address part
    /// from theirs?
    Reaches(Ipv4Addr, [Option<Ipv4Addr>; MOST_ANCHORS]),
    /// Does this parent lie just past a gateway at this depth, and not before it? The answer is the gateway's distance.
    IsPast(Ipv4Addr, Ttl),
    /// And do most routes out pass it? Then that gateway's members could queue this node's way out.
    IsOnWayOut(Ipv4Addr, Ttl),
    /// How near is the hop at this depth on the way out?
    WayOut(Ttl),
}

#[derive(Default)]
pub(super) struct Inquest {
    pub answer: Option<Micros>,
    pub rounds: u8,
    due: Instant,
    outside: Vec<Ipv4Addr>,
    /// The anchor's report of a closed port. It is kept, since the anchor may have only one error for each round.
    quoting: Option<(Ipv4Addr, Heard)>,
    /// `None` while a probe is away.
    pub replies: FxHashMap<Query, Option<Option<Heard>>>,
    wanted: Vec<Query>,
}

impl Finding {
    /// What a sender must know before it goes by this.
    fn question(&self, member: Ipv4Addr) -> Option<Question> {
        let end = self.hints.end.map_or(Ipv4Addr::from_bits(member.to_bits() | 0xff), |it| it.address);
        let anchors = std::array::from_fn(|nth| self.anchors.get(nth).copied());
        Some(Question::Reaches(end, anchors)).filter(|_| !self.is_close && !self.anchors.is_empty())
    }
}

impl Inquest {
    fn ask(&mut self, queries: impl IntoIterator<Item = Query>) -> Option<Vec<Option<Heard>>> {
        let ask = |query| *self.replies.entry(query).or_insert_with(|| (self.wanted.push(query), None).1);
        queries.into_iter().map(ask).collect::<Vec<_>>().into_iter().collect()
    }

    fn way_out(&mut self, depth: Ttl, routes: usize) -> Option<Vec<Option<Heard>>> {
        self.ask(self.outside.clone().into_iter().take(routes).map(|it| Query::closed_port(it, 0).at(depth)))
    }

    /// Finds the last hop that the routes to `end` and to the nearest anchor have in common.
    fn shortfall(
        &mut self,
        end: Ipv4Addr,
        anchors: [Option<Ipv4Addr>; MOST_ANCHORS],
    ) -> Option<Option<Micros>> {
        let echoes = self.ask(anchors.into_iter().flatten().map(Query::echo))?.into_iter().zip(anchors);
        let echoes = echoes.filter_map(|(echo, router)| echo.filter(Heard::arrived).zip(router));
        let Some((echo, router)) = echoes.min_by_key(|it| it.0.rtt) else { return Some(None) };
        // The route back may have other hops than the route out.
        if self.quoting.is_none_or(|it| it.0 != router) {
            self.quoting =
                Some(router).zip(self.ask([Query::closed_port(router, 0)])?[0].filter(Heard::arrived));
        }
        let (last, flow) = (self.quoting.map_or(echo, |it| it.1).place(), self.rounds);
        let is_same = |own: Heard, other: Heard| {
            let is_as_far = own.rtt > IN_SITE && (own.rtt - other.rtt).abs() <= Micros::NOISE;
            own.expired() && (own.from == other.from || own.from == router || is_as_far)
        };
        let own = self.ask([Query::closed_port(end, flow).at(last)])?[0];
        let mut common = own.filter(|&it| is_same(it, echo)).map(|_| echo.rtt);
        for depth in (last - MOST_HOPS_BACK).max(Ttl::FIRST).to(last - 1).rev() {
            match self.ask([end, router].map(|it| Query::closed_port(it, flow).at(depth)))?[..] {
                // A host that sees these probes can answer one late enough, so the hop before must not differ.
                [None, None] if common.is_some() => break,
                [None, None] => {}
                [Some(own), Some(other)] if is_same(own, other) => match common {
                    Some(_) => break,
                    None => common = Some(other.rtt.min(own.rtt)).filter(|_| own.from == other.from),
                },
                _ => common = None,
            }
        }
        Some(common.map(|it| (echo.rtt - it).max(Micros::ZERO)))
    }

    /// `None` until the replies are in. Silence takes back no answer, since a member can flood the router.
    fn reason(&mut self, question: Question) -> Option<Option<Micros>> {
        let router = match question {
            Question::Reaches(end, anchors) => {
                return Some(self.shortfall(end, anchors)?.into_iter().chain(self.answer).min());
            }
            Question::WayOut(depth) => {
                let hops = self.way_out(depth, 1)?.into_iter().flatten().filter(Heard::expired);
                return Some(hops.map(|it| it.rtt).chain(self.answer).min());
            }
            Question::IsPast(router, _) | Question::IsOnWayOut(router, _) => router,
        };
        let Some(echo) = self.ask([Query::echo(router)])?[0].filter(Heard::arrived) else {
            return Some(self.answer);
        };
        let slack = NOTICEABLE + Micros(echo.rtt.0 / 8);
        match question {
            Question::IsPast(_, depth) if echo.place() == depth + 1 => {
                let before = self.ask([Query::echo(router).at(depth - 1)])?[0].filter(Heard::expired);
                Some(self.answer.or(Some(before.map_or(Micros::ZERO, |it| it.rtt))))
            }
            Question::IsOnWayOut(_, depth) => {
                let hops = self.way_out(depth + 1, ROUTES_OUT)?;
                let heard = hops.iter().flatten().filter(|it| it.expired());
                let passing = heard.clone().filter(|it| (it.rtt - echo.rtt).abs() <= slack).count();
                let (elsewhere, silent) =
                    (heard.count() - passing, hops.iter().filter(|it| it.is_none()).count());
                Some(match self.answer {
                    Some(_) => self.answer.filter(|_| elsewhere <= 2 * passing),
                    None => (passing > 2 * elsewhere + silent).then_some(echo.rtt),
                })
            }
            _ => Some(None),
        }
    }
}

impl Discovery {
    pub(super) fn answer(&self, question: Question) -> Option<Micros> {
        self.inquests.get(&question)?.answer
    }

    /// The anchor that this node's own survey has proven, where the watchers' are far from the member.
    pub(super) fn own_anchor(&self, ward: &Ward) -> Option<Ipv4Addr> {
        ward.finding.as_ref()?.question(ward.address)?;
        self.lots[&lot_of(ward.address)].claim(self.me, ward.address)?.beacon
    }

    pub(super) fn question(&self, ward: &Ward) -> Option<Question> {
        ward.finding.as_ref()?.question(ward.address).filter(|_| self.own_anchor(ward).is_none())
    }

    /// The outermost router on this node's way out that has a member: the far end of its uplink, and its own depth.
    pub(super) fn border(&self) -> Option<(Ipv4Addr, Ttl)> {
        let borders = self.inquests.iter().filter(|it| it.1.answer.is_some()).filter_map(|it| match *it.0 {
            Question::IsOnWayOut(parent, depth) => Some((parent, depth)),
            _ => None,
        });
        borders.max_by_key(|it| (it.1, it.0))
    }

    pub(super) fn question_past_exit(&self) -> Question {
        Question::WayOut(self.border().map_or(Ttl::FIRST, |it| it.1) + 2)
    }

    fn questions(&mut self, listed: &Listed) -> Vec<Question> {
        // The tracker forgets a depth when an answer changes the site.
        self.lots
            .values_mut()
            .flat_map(|it| &mut it.wards)
            .for_each(|it| it.depth = listed.gateway_depth(it.id).or(it.depth));
        let is_unlisted = self.ward(self.me).is_some();
        let mut questions = Vec::from_iter(listed.has_unvouched_margin().then(|| self.question_past_exit()));
        for (ward, finding) in
            self.wards().filter(|it| it.id != self.me).filter_map(|it| Some((it, it.finding.as_ref()?)))
        {
            questions.extend(self.question(ward));
            let parent =
                finding.hints.parent.filter(|it| finding.proof.blind().is_some() && !it.is_private());
            let depth = ward.depth.filter(|it| (Ttl(2)..=DEEPEST_BORDER).contains(it));
            if let Some((parent, depth)) =
                parent.zip(depth).filter(|_| listed.may_precede_its_anchor(ward.id))
            {
                questions.push(Question::IsPast(parent, depth));
                let is_past = self.answer(Question::IsPast(parent, depth)).is_some();
                questions.extend((is_past && is_unlisted).then_some(Question::IsOnWayOut(parent, depth)));
            }
        }
        questions
    }

    pub(super) fn check_routes(&mut self, listed: &Listed) {
        let (now, spread) = (self.now, SPREAD * self.roster.ids().len() as u32);
        let (questions, mut old) = (self.questions(listed), std::mem::take(&mut self.inquests));
        for question in questions {
            let new = || Inquest { due: now + spread.mul_f64(self.rng.random()), ..Inquest::default() };
            self.inquests.entry(question).or_insert_with(|| old.remove(&question).unwrap_or_else(new));
        }
        self.has_unlisted_news |= old.values().any(|it| it.answer.is_some());
        for (&question, inquest) in self.inquests.iter_mut().filter(|it| it.1.due <= now) {
            if inquest.replies.is_empty()
                && matches!(question, Question::WayOut(_) | Question::IsOnWayOut(..))
            {
                let sites = self.roster.ids().iter().filter(|&&id| listed.gateway_depth(id) > Some(Ttl(2)));
                let gateways = sites.filter_map(|&id| self.sites.site(id).filter(|it| it.pinned)?.gateway);
                inquest.outside = gateways.choose_multiple(&mut self.rng, ROUTES_OUT);
            }
            if let Some(answer) = inquest.reason(question) {
                let (old, is_reach) = (
                    std::mem::replace(&mut inquest.answer, answer),
                    matches!(question, Question::Reaches(..)),
                );
                self.has_unlisted_news |=
                    if is_reach { old != answer } else { old.is_some() != answer.is_some() };
                let rest = ((RESTS[0] + spread) * (1 << inquest.rounds.min(8))).min(RESTS[1] + spread * 8);
                let is_final = is_reach && answer.is_some_and(|it| it <= Micros::NOISE);
                inquest.due = if is_final { Instant::NEVER } else { now + rest };
                (inquest.rounds, inquest.replies) = (inquest.rounds.saturating_add(1), FxHashMap::default());
            }
            inquest
                .wanted
                .drain(..)
                .for_each(|query| self.prober.send(now, query, PATIENCE, Purpose::Route(question)));
            self.review_at = self.review_at.min(inquest.due.max(now + Duration::from_millis(300)));
        }
        self.past_exit = self.answer(self.question_past_exit());
    }
}
