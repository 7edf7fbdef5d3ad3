//! Attacks inside the protocol, where a colluder has its own key and its sessions.

mod forger;
mod junk;
mod offers;
mod shun;
mod snoop;
mod starve;
mod withhold;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use evencast_proto::wire::{Frame, Members};
use evencast_proto::{Conduct, Output, Ration, Suite};
use evencast_types::{Instant, NodeId, Now, WallTime};

use self::forger::Forger;
use self::junk::Junk;
use self::shun::Shun;
use self::snoop::Snoop;
use self::withhold::Manner;
use crate::attack::Tactic;
use crate::coalition::{Plot, Stage};
use crate::crowd::{crowds, famine_in};
use crate::trick::Trick;

const TACTICS: [Tactic; 10] = [
    Tactic::LostOpening,
    Tactic::FloodLending,
    Tactic::PickPost,
    Tactic::EarlyRepair,
    Tactic::Withhold,
    Tactic::CrowdCity,
    Tactic::Equivocate,
    Tactic::Stuff,
    Tactic::CryOverload,
    Tactic::SkipHold,
];

const COMPLAIN_EVERY: Duration = Duration::from_secs(2);

pub(crate) struct Cheat {
    plot: Arc<Plot>,
    node: NodeId,
    snoop: Snoop,
    shun: Shun,
    junk: Junk,
    forger: Forger,
    has_offered: bool,
    manner: Manner,
    famine: Option<Trick>,
    /// When the timeline told it to begin. Fits count from then, and otherwise from the clock's zero.
    signalled: Option<WallTime>,
    /// When it last said that each publisher's relays fail it.
    complained: BTreeMap<NodeId, Instant>,
}

impl Cheat {
    /// None if the attack leaves the protocol alone.
    pub fn new(plot: &Arc<Plot>, node: NodeId) -> Option<Self> {
        let secret = plot.secrets.get(&node)?.clone();
        let (snoop, forger) = (Snoop::default(), Forger::new(node, secret, plot.roster.clone()));
        let cheats = TACTICS.iter().any(|&tactic| plot.attack.has(tactic));
        let famine =
            famine_in(&plot.attack, plot.network.city_of(node.into())).filter(|_| crowds(&plot.attack, node));
        let manner = Manner::of(node, famine.is_some(), plot.attack.forms_of(Tactic::Withhold).next());
        cheats.then(|| Self {
            plot: plot.clone(),
            node,
            snoop,
            shun: Shun::of(plot.stories[&node].seat()),
            junk: Junk::new(plot, node),
            forger,
            has_offered: false,
            manner,
            famine,
            signalled: None,
            complained: BTreeMap::new(),
        })
    }

    fn note_signal(&mut self, now: Now) {
        if self.plot.stage() == Stage::Signalled {
            self.signalled.get_or_insert(now.wall);
        }
    }

    fn withholds(&self, now: Now, from: NodeId) -> bool {
        match self.famine {
            Some(famine) => {
                self.plot.plays(Tactic::CrowdCity)
                    && starve::starves(famine, now.wall - self.signalled.unwrap_or(WallTime::ZERO), from)
            }
            None => self.plot.plays(Tactic::Withhold),
        }
    }

    /// One stuffer already puts the venue's whole allowance on every node, and more would only be more
    /// lawful load.
    fn stuffs(&self) -> bool {
        self.plot.plays(Tactic::Stuff) && self.plot.secrets.keys().next() == Some(&self.node)
    }
}

fn frames_in(mut bytes: &[u8]) -> impl Iterator<Item = Frame<'_>> {
    std::iter::from_fn(move || Frame::decode(&mut bytes))
}

fn shows_batch_of(node: NodeId, frame: &Frame<'_>) -> bool {
    match frame {
        Frame::Repair { piece } => piece.publisher == node,
        Frame::Receipt { receipt } => receipt.header.publisher == node,
        Frame::Fork { fork } => fork.publisher() == node,
        _ => false,
    }
}

impl<S: Suite> Conduct<S> for Cheat {
    fn filter(&mut self, now: Now, output: Output<S>, out: &mut Vec<Output<S>>) {
        self.note_signal(now);
        if let Output::Frames { frames, .. } = &output {
            self.forger.handle_frames(frames);
        }
        match output {
            Output::Frames { frames, .. }
                if self.plot.plays(Tactic::CryOverload)
                    && matches!(frames_in(&frames).next(), Some(Frame::Ration { .. })) => {}
            Output::Frames { to, frames }
                if self.plot.plays(Tactic::PickPost)
                    && let Some(frames) = self.shun.deny(to, &frames) =>
            {
                out.push(Output::Frames { to, frames })
            }
            // Its node's own batches would now fork the chain, and a proven fork would end the stuffing.
            Output::Frames { frames, .. }
                if self.forger.has_stuffed()
                    && frames_in(&frames).any(|it| shows_batch_of(self.node, &it)) => {}
            Output::Frames { to, frames } if self.withholds(now, to) => {
                let frames = withhold::spoil(&frames, self.node, self.manner);
                out.extend((!frames.is_empty()).then_some(Output::Frames { to, frames }));
            }
            Output::Frames { frames, .. }
                if self.famine.is_some() && frames == Frame::Bypass {}.to_bytes() => {}
            Output::Burst(mut burst) if self.forger.has_stuffed() => {
                burst.departures.clear();
                out.push(Output::Burst(burst));
            }
            Output::Burst(mut burst) => {
                let batch = self.forger.handle_burst(&burst);
                if let Some((own, (&first, secret))) = batch.as_ref().zip(self.plot.secrets.first_key_value())
                    && first == self.node
                    && self.plot.plays(Tactic::LostOpening)
                    && !std::mem::replace(&mut self.has_offered, true)
                {
                    offers::offer(own, (secret, &self.plot.roster), out);
                }
                if let Some(batch) = batch.filter(|_| self.plot.plays(Tactic::Equivocate) && !self.stuffs()) {
                    self.forger.equivocate(&batch, &mut burst);
                }
                if self.plot.plays(Tactic::SkipHold) {
                    burst.departures.iter_mut().for_each(|departure| departure.at = now.mono);
                }
                out.push(Output::Burst(burst));
            }
            other => out.push(other),
        }
    }

    fn handle_frames(&mut self, now: Now, from: NodeId, frames: &[u8], out: &mut Vec<Output<S>>) {
        self.note_signal(now);
        if self.plot.plays(Tactic::PickPost) {
            self.shun.handle_frames(now.mono, from, out);
        }
        if self.plot.plays(Tactic::FloodLending) {
            self.junk.handle_frames(now.mono, from, frames);
        }
        let is_batch = |frame| matches!(frame, Frame::Copy { .. } | Frame::Key { .. } | Frame::Sealed { .. });
        if self.plot.plays(Tactic::CryOverload) && frames_in(frames).any(is_batch) {
            out.push(Output::Frames { to: from, frames: Frame::Ration { ration: Ration(0) }.to_bytes() });
        }
        // Saying that it is short costs the publisher whole bodies, or its group their spares.
        for frame in frames_in(frames)
            .filter(|_| self.plot.plays(Tactic::Withhold) || self.plot.plays(Tactic::CrowdCity))
        {
            let (asked, complaint) = match frame {
                Frame::Key { .. } if self.manner.bypasses => (vec![from], Frame::Bypass {}),
                Frame::Relay { group, .. } | Frame::WideRelay { group: Members(group), .. }
                    if !self.manner.bypasses =>
                {
                    (group, Frame::Need { publisher: from })
                }
                _ => continue,
            };
            if self.complained.get(&from).is_none_or(|&at| now.mono - at > COMPLAIN_EVERY) {
                self.complained.insert(from, now.mono);
                out.extend(asked.into_iter().map(|to| Output::Frames { to, frames: complaint.to_bytes() }));
            }
        }
        if self.plot.plays(Tactic::EarlyRepair) || self.stuffs() {
            frames_in(frames).for_each(|frame| self.snoop.handle_frame(now.mono, from, &frame));
        }
    }

    fn takes_unasked(&self) -> bool {
        self.plot.plays(Tactic::EarlyRepair)
    }

    fn heeds_rations(&self) -> bool {
        !self.plot.plays(Tactic::CryOverload)
    }

    fn holds(&self) -> bool {
        !self.plot.plays(Tactic::SkipHold)
    }

    fn poll_timeout(&self) -> Instant {
        self.snoop.poll_timeout().min(self.junk.poll_timeout())
    }

    fn handle_timeout(&mut self, now: Now, out: &mut Vec<Output<S>>) {
        self.junk.handle_timeout(now, self.plot.plays(Tactic::FloodLending), out);
        if !self.snoop.tick(now.mono) {
            return;
        }
        if self.plot.plays(Tactic::EarlyRepair) {
            self.snoop.pry(out);
        }
        if let Some(victim) = self.snoop.busiest().filter(|_| self.stuffs()) {
            self.forger.stuff(now, victim, snoop::PERIOD, out);
        }
    }
}
