//! A colluding host: it answers probes as its story says, and carries its friends' forgeries.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet, BinaryHeap};
use std::sync::Arc;
use std::time::Duration;

use etherparse::Ipv4HeaderSlice;
use evencast_netmodel::packet::{IcmpError, Quote};
use evencast_netmodel::{HostId, packet};
use evencast_survey::PANEL_SIZE;
use evencast_types::{Instant, NodeId};

use crate::attack::Tactic;
use crate::coalition::{Plot, Stage};
use crate::fiction::{FULL_TTL, Response};
use crate::forgery;
use crate::host::{Fate, Host, HostOutput};
use crate::story::Story;
use crate::trick::Trick;

/// Replies past this many are lost, as they would be in a real host's queue.
const MAX_HELD: usize = 65_536;
/// A Linux router holds six replies for a prober and earns one a second, which these forgeries take first.
const MUTING_BURST: u32 = 8;
const MUTING_GAP: Duration = Duration::from_millis(40);
const MUTING_PACKETS: u32 = 300;
/// How long a crowd answers truly, and then early.
const TURN_NS: u64 = 4_000_000_000;
/// What `creep` adds to the round trip each second: too little for a filter on sudden changes.
pub(crate) const CREEP_PER_S: Duration = Duration::from_micros(100);

#[derive(PartialEq, Eq, PartialOrd, Ord)]
struct Held {
    until: Instant,
    /// The friend that it goes by, if any.
    by: Option<NodeId>,
    packet: Vec<u8>,
}

pub(crate) struct Liar {
    plot: Arc<Plot>,
    node: NodeId,
    began: Option<Instant>,
    /// The first to probe it, who must be its panel.
    panel: BTreeSet<HostId>,
    /// Surveyors for whom its router's budget is being drained, and until when.
    muted: BTreeMap<HostId, Instant>,
    held: BinaryHeap<Reverse<Held>>,
}

impl Liar {
    pub fn new(plot: Arc<Plot>, node: NodeId) -> Self {
        Self {
            plot,
            node,
            began: None,
            panel: BTreeSet::new(),
            muted: BTreeMap::new(),
            held: BinaryHeap::new(),
        }
    }

    fn hold(&mut self, until: Instant, by: Option<NodeId>, packet: Vec<u8>) {
        if self.held.len() < MAX_HELD {
            self.held.push(Reverse(Held { until, by, packet }));
        }
    }

    fn slowness(&mut self, now: Instant, story: &Story) -> Duration {
        let lying_for = now - *self.began.get_or_insert(now);
        if self.plot.attack.has(Tactic::SlowReplies) {
            story.seat().lie
        } else if self.plot.attack.has(Tactic::Creep) {
            (CREEP_PER_S * lying_for.as_secs() as u32).min(story.seat().lie)
        } else {
            Duration::ZERO
        }
    }

    fn is_on_panel(&mut self, prober: HostId) -> bool {
        if self.panel.len() < PANEL_SIZE {
            self.panel.insert(prober);
        }
        self.panel.contains(&prober)
    }

    /// A probe for another address shows that `prober` has begun to look for the cut. Its check of the
    /// forged hop takes one more round trip, and after that the router should tell it nothing.
    fn mute(&mut self, now: Instant, prober: HostId) {
        if self.muted.get(&prober).is_some_and(|&until| now < until) {
            return;
        }
        let network = &self.plot.network;
        let from = now
            + Duration::from_nanos(network.round_trip_ns(prober, self.node.into()) * 3 / 2)
            + MUTING_GAP * 2;
        let expires_at_once =
            packet::udp(network.host(prober).socket(), network.host(prober).socket(), 1, &[]);
        for nth in 0..MUTING_PACKETS {
            self.hold(from + MUTING_GAP * nth.saturating_sub(MUTING_BURST), None, expires_at_once.clone());
        }
        self.muted.insert(prober, from + MUTING_GAP * MUTING_PACKETS);
    }

    /// The friend by whom a reply reaches `prober` soonest, if that beats the network.
    fn shortcut(&self, prober: HostId) -> Option<NodeId> {
        let network = &self.plot.network;
        let delay_ns = |&friend: &NodeId| {
            network.private_line_ns(self.node.into(), friend.into())
                + network.one_way_ns(friend.into(), prober)
        };
        let best = self.plot.stories.keys().copied().min_by_key(delay_ns)?;
        (delay_ns(&best) < delay_ns(&self.node)).then_some(best)
    }
}

impl Host for Liar {
    fn handle_packet(&mut self, now: Instant, packet: &[u8]) -> Fate {
        let plot = self.plot.clone();
        let story = &plot.stories[&self.node];
        let trick = story.seat().trick;
        let waits_for =
            if trick.is_some_and(Trick::awaits_a_shortening) { Stage::Signalled } else { Stage::ColdStart };
        if plot.stage() < waits_for {
            return Fate::Pass;
        }
        let Ok(header) = Ipv4HeaderSlice::from_slice(packet) else { return Fate::Pass };
        let Some(prober) = plot.network.host_at(header.source_addr()) else { return Fate::Pass };
        let is_for_another = header.destination_addr() != plot.network.host(self.node.into()).address;
        let tells_truth = match trick {
            Some(Trick::TruthToPanel) => self.is_on_panel(prober),
            Some(Trick::TruthToSenders) => !self.is_on_panel(prober),
            _ => false,
        };
        if tells_truth {
            return if is_for_another { Fate::Taken } else { Fate::Pass };
        }
        if trick == Some(Trick::SilenceMidSurvey) && is_for_another {
            self.mute(now, prober);
        }
        if trick == Some(Trick::ForgesItsInlet) && header.ttl() == 1 {
            let inlet = plot.roster.site(self.node).and_then(|site| site.inlets.first());
            if let Some(forged) =
                inlet.and_then(|&it| packet::error(IcmpError::TimeExceeded, it, packet, Quote::Full))
            {
                self.hold(now, None, forged);
                return Fate::Taken;
            }
        }
        let slowness = self.slowness(now, story);
        let only_sits =
            matches!(trick, None | Some(Trick::LopsidedSeat | Trick::SlowRouterSeat | Trick::QuickestPort))
                || trick.is_some_and(|it| it.needs_posts() && it != Trick::BesidePost);
        if only_sits && slowness.is_zero() {
            return Fate::Pass;
        }
        let panel = || plot.lots.panel(plot.network.host(self.node.into()).address);
        let fiction = match trick {
            Some(Trick::BorrowedWitness) if !panel().any(|voter| prober == voter.into()) => {
                story.as_distant_member(prober, &plot.network)
            }
            Some(Trick::SplitPanel) if is_for_another => {
                story.false_gateway(prober, &plot.network, header.destination_addr())
            }
            _ => story.told_to(prober, &plot.network, slowness),
        };
        let response = fiction.respond(packet);
        let Response::Reply { packet: mut reply, after } = response else {
            return if response == Response::Pass { Fate::Pass } else { Fate::Taken };
        };

        if trick == Some(Trick::SplitPanel) && !is_for_another && self.is_on_panel(prober) {
            // It arrives with a full TTL, as if no router had passed it on.
            let routers = plot.network.trace(self.node.into(), plot.network.host(prober).socket()).len();
            packet::set_ttl(&mut reply, FULL_TTL + routers as u8);
        }
        let greets = !is_for_another && usize::from(header.ttl()) > fiction.hops.len();
        if trick == Some(Trick::ShortGreeting) && greets {
            packet::set_ttl(&mut reply, FULL_TTL - 3 + (prober.0 % 8) as u8);
        }
        if trick == Some(Trick::GuessTags) {
            for forged in forgery::about_victim(packet, prober, story.seat().victim, &plot.network) {
                self.hold(now, None, forged);
            }
        }
        if trick == Some(Trick::GuessAnchorTags) {
            let note = plot.roster.note_on(NodeId(story.seat().victim.0 as u16));
            let routers =
                note.into_iter().flat_map(|it| it.anchors.iter().map(|it| it.address).chain(it.gateway));
            for forged in forgery::echoes_from(routers, packet, prober, &plot.network) {
                self.hold(now, None, forged);
            }
        }
        let hurries = match trick {
            Some(Trick::CrowdByTurns) => now.as_nanos() / TURN_NS % 2 == 1,
            _ => matches!(
                trick,
                Some(
                    Trick::CrowdAsHost
                        | Trick::CrowdAsRouter
                        | Trick::VictimsRouterHop
                        | Trick::HurryPastSilence
                )
            ),
        };
        self.hold(now + after, hurries.then(|| self.shortcut(prober)).flatten(), reply);
        Fate::Taken
    }

    fn handle_whisper(&mut self, now: Instant, packet: Vec<u8>) {
        self.hold(now, None, packet);
    }

    fn poll_timeout(&self) -> Option<Instant> {
        self.held.peek().map(|Reverse(held)| held.until)
    }

    fn poll_output(&mut self, now: Instant) -> Option<HostOutput> {
        self.poll_timeout().filter(|&until| until <= now)?;
        let Reverse(Held { by, packet, .. }) = self.held.pop()?;
        Some(match by {
            Some(to) => HostOutput::Whisper { to, packet },
            None => HostOutput::Packet(packet),
        })
    }
}
