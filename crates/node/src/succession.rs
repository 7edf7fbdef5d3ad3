//! A venue that names signers: this node's chain of rosters, kept on its disk and passed among its peers.

use std::net::SocketAddrV4;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::Context;
use evencast_config::{TapeRosters, Venue, history_for, keep_chain};
use evencast_roster::{Chain, Change, Gossip, Handovers, Letters, Refusal};
use evencast_tape::Certificate;
use evencast_types::{Instant, NodeId, Roster};

use crate::saved::SavedFile;

/// A removal or a move ends the sessions over which its member could hear of it, so it waits while that one fetches it
/// and polls the members.
const FAREWELL: Duration = Duration::from_millis(1400);

pub struct Succession {
    gossip: Gossip,
    data_dir: PathBuf,
    /// How much of the chain has been kept and logged.
    number: u32,
    is_kept: bool,
    /// How much of it has been kept with the tape.
    kept_with_tape: TapeRosters,
    has_told_unbacked: bool,
    farewell_until: Option<Instant>,
    /// The last proof that signers signed two rosters of one number. The next roster settles it.
    pub alarm: Option<Refusal>,
}

impl Succession {
    pub fn new(now: Instant, chain: Chain, data_dir: &Path) -> Self {
        let mut gossip = Gossip::new(now, chain, rand::random());
        *gossip.handovers_mut() =
            Handovers::decode(&SavedFile::handovers(data_dir).load().unwrap_or_default());
        Self {
            data_dir: data_dir.to_owned(),
            number: gossip.chain().number(),
            is_kept: false,
            kept_with_tape: TapeRosters::default(),
            has_told_unbacked: false,
            farewell_until: None,
            alarm: None,
            gossip,
        }
    }

    /// See [`Gossip::trust_peers`].
    pub fn trust_peers(&mut self) {
        self.gossip.trust_peers();
    }

    /// See [`Gossip::set_member`].
    pub fn set_member(&mut self, me: NodeId) {
        self.gossip.set_member(me);
    }

    /// Gives the rosters of the tape's last block, and the certificates that have ended an epoch since the last call.
    pub fn follow_tape(&mut self, last: Option<TapeRosters>, ends: Vec<Certificate>) {
        last.into_iter().for_each(|it| self.gossip.set_last_block(it.committee, it.named));
        let handovers = self.gossip.handovers_mut();
        ends.into_iter().for_each(|it| handovers.add(it));
        handovers.take_news().into_iter().for_each(|it| SavedFile::handovers(&self.data_dir).save(it));
    }

    pub fn chain(&self) -> &Chain {
        self.gossip.chain()
    }

    pub fn number(&self) -> u32 {
        self.number
    }

    /// See [`Gossip::passed_on`].
    pub fn passed_on(&self) -> u32 {
        self.gossip.passed_on()
    }

    /// Takes what the venue file adds. One that adds nothing is in order: peers bring rosters too.
    pub fn offer(&mut self, venue: &Venue, path: &Path) -> anyhow::Result<()> {
        let (history, newest) =
            (history_for(self.gossip.chain(), venue, path)?, self.gossip.chain().number());
        if history.amendment.len() < newest as usize {
            tracing::warn!(
                "{} ends at roster {}, so this node keeps to roster {newest}",
                path.display(),
                history.amendment.len()
            );
        }
        let outcome = self.gossip.adopt(&history.amendment);
        self.alarm = outcome.clone().err().filter(Refusal::is_proof).or(self.alarm.take());
        outcome.with_context(|| path.display().to_string())
    }

    pub fn handle_note(&mut self, now: Instant, from: NodeId, note: &[u8]) {
        let outcome = self.gossip.handle_note(now, from, note);
        self.judge(outcome);
    }

    /// Call it at least twice a second, even if none has come.
    pub fn read_letters(
        &mut self,
        now: Instant,
        letters: &mut Letters,
        received: &[(SocketAddrV4, Vec<u8>)],
    ) {
        for (from, letter) in received {
            let outcome = letters.handle_letter(now, &mut self.gossip, *from, letter);
            self.judge(outcome);
        }
        let outcome = letters.take_turn(now, &mut self.gossip);
        self.judge(outcome);
    }

    fn judge(&mut self, outcome: Result<(), Refusal>) {
        match outcome {
            Err(refusal) if refusal.is_proof() && self.alarm.as_ref() != Some(&refusal) => {
                tracing::error!("{refusal}");
                self.alarm = Some(refusal);
            }
            Err(refusal @ Refusal::Unbacked { .. }) if !self.has_told_unbacked => {
                tracing::warn!("{refusal}");
                self.has_told_unbacked = true;
            }
            Err(refusal) => tracing::debug!("from a peer: {refusal}"),
            Ok(()) => {}
        }
    }

    pub fn timeout(&self) -> Instant {
        self.gossip.timeout()
    }

    pub fn poll_note(&mut self, now: Instant) -> Option<(NodeId, Vec<u8>)> {
        if self.gossip.timeout() <= now {
            let outcome = self.gossip.handle_timeout(now);
            self.judge(outcome);
        }
        self.gossip.poll_note()
    }

    /// The roster, if the chain has grown since the last call. It logs what has changed.
    pub fn take_news(&mut self, now: Instant) -> Option<Roster> {
        let chain = self.gossip.chain();
        if chain.number() == self.number {
            return None;
        }
        let amendments = &chain.amendments()[self.number as usize..];
        let mut changes = amendments.iter().flat_map(|it| &it.change);
        let ends_sessions = changes.any(|it| matches!(it, Change::Remove { .. } | Change::Move { .. }));
        if ends_sessions && now < *self.farewell_until.get_or_insert(now + FAREWELL) {
            return None;
        }
        self.farewell_until = None;
        for amendment in amendments {
            amendment.change.iter().for_each(|change| tracing::info!("roster {} {change}", amendment.number));
            self.alarm = None;
        }
        (self.number, self.is_kept, self.has_told_unbacked) = (chain.number(), false, false);
        Some(chain.terms().roster())
    }

    /// Writes the chain to disk, unless it is there. A node that loses it walks the chain again from its peers.
    pub fn keep(&mut self, of_tape: TapeRosters) -> anyhow::Result<()> {
        if !self.is_kept {
            keep_chain(&self.data_dir, self.gossip.chain()).context("cannot keep the roster")?;
            self.is_kept = true;
        }
        self.kept_with_tape
            .raise(of_tape, &self.data_dir, self.gossip.chain())
            .context("cannot keep the roster")
    }
}

#[cfg(test)]
mod tests {
    use std::net::{Ipv4Addr, SocketAddrV4};

    use evencast_proto::SecretKey;
    use evencast_roster::{Amendment, Founding, Signers, Terms};
    use evencast_types::{Member, Rules};

    use super::*;

    fn address(id: u16) -> SocketAddrV4 {
        SocketAddrV4::new(Ipv4Addr::LOCALHOST, 7400 + id)
    }

    /// A node of a venue of three, which has just been given a roster with this change.
    fn given(change: Change) -> Succession {
        let member = |id: u16| Member {
            id: NodeId(id),
            name: format!("n{id}"),
            keys: vec![SecretKey::from_bytes([id as u8; 32]).public()],
            address: address(id),
            gateway: None,
        };
        let roster =
            Roster::new("v".into(), [1; 32], Rules::default(), (1..4).map(member).collect(), Vec::new());
        let signer = SecretKey::from_bytes([9; 32]);
        let signers = Signers { threshold: 1, keys: vec![signer.public().into()] };
        let chain = Chain::found(Terms::new(&roster.unwrap(), signers, Founding::Unsigned));
        let mut amendment =
            Amendment { number: 1, previous: chain.digest(), change: vec![change], signed: Vec::new() };
        amendment.sign(&signer);
        let mut succession = Succession::new(Instant::ZERO, chain, Path::new("unused"));
        succession.gossip.adopt(&[amendment]).unwrap();
        succession
    }

    #[test]
    fn a_member_that_is_moved_or_removed_has_time_to_hear_of_it() {
        for change in [Change::Move { id: 3, address: address(4), gateway: None }, Change::Remove { id: 3 }] {
            let mut succession = given(change);
            let is_taken = [Duration::ZERO, FAREWELL / 2, FAREWELL]
                .map(|after| succession.take_news(Instant::ZERO + after).is_some());
            assert_eq!(is_taken, [false, false, true]);
        }
    }
}
