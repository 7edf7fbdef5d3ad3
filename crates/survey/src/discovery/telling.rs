//! Gets each watcher's words to every member. One that still lacks a finding asks, so no lost note matters.

use std::collections::BTreeMap;
use std::net::Ipv4Addr;
use std::time::Duration;

use evencast_types::{Instant, NodeId};
use rustc_hash::FxHashMap;

use super::Discovery;
use super::lot::{Stage, lot_of};
use crate::note::{MAX_WORDS, Note, Word};

/// A note to every member is dear, so words wait for each other for this long for each member.
const GATHERING: Duration = Duration::from_millis(6);
/// Between two answers to one member.
const ANSWER_GAP: Duration = Duration::from_secs(4);
/// Between two rounds of questions. It doubles from the first to the second.
const ASKING_GAPS: [Duration; 2] = [Duration::from_secs(5), Duration::from_secs(80)];

#[derive(Default)]
pub(super) struct Telling {
    /// The words that only their lots' watchers have heard, and when the rest may next be told.
    news: Vec<Word>,
    round_at: Instant,
    ask_at: Instant,
    asking_gap: Duration,
    answered_at: FxHashMap<NodeId, Instant>,
}

impl Discovery {
    fn gathering(&self) -> Duration {
        GATHERING * self.roster.ids().len() as u32
    }

    fn tell(&mut self, to: &[NodeId], words: &[Word]) {
        for note in words.chunks(MAX_WORDS).map(|it| Note::Found(it.to_vec()).encode()) {
            self.notes.extend(to.iter().filter(|&&it| it != self.me).map(|&it| (it, note.clone())));
        }
    }

    pub(super) fn say(&mut self, word: Word) {
        let Some(lot) = self.lots.get_mut(&lot_of(word.first)) else { return };
        lot.file(self.me, word);
        if let Some(fellows) = lot.own_seat.map(|_| lot.watchers.clone()) {
            self.tell(&fellows, &[word]);
            self.telling.news.retain(|it| it.first != word.first);
            self.telling.news.extend(Some(word).filter(|_| fellows.len() < self.roster.ids().len()));
        }
    }

    pub(super) fn tell_all_words(&mut self, to: NodeId) {
        let words = self.lots.values().filter(|it| it.own_seat.is_some()).flat_map(|it| &it.words);
        let own: Vec<_> = words.filter(|it| it.0 == self.me).map(|it| it.1).collect();
        self.tell(&[to], &own);
    }

    /// Some members' turns have just begun.
    pub(super) fn expect_words(&mut self) {
        self.telling.ask_at = self.now + self.turn * 14 + self.gathering() + ASKING_GAPS[0];
        self.telling.asking_gap = ASKING_GAPS[0].max(self.gathering());
    }

    pub(super) fn tell_and_ask(&mut self) {
        if !self.telling.news.is_empty() && self.now >= self.telling.round_at {
            self.telling.round_at = self.now + self.gathering();
            let (words, roster) = (std::mem::take(&mut self.telling.news), self.roster.clone());
            self.tell(roster.ids(), &words);
        }
        if self.now < self.telling.ask_at {
            return;
        }
        self.telling.ask_at = self.now + self.telling.asking_gap;
        self.telling.asking_gap = (self.telling.asking_gap * 5 / 4).min(ASKING_GAPS[1]);
        let mut wanted = BTreeMap::<NodeId, Vec<Ipv4Addr>>::new();
        for lot in self.lots.values() {
            let Some(ward) = lot.wards.iter().find(|it| it.stage != Stage::Settled) else { continue };
            let unheard =
                lot.watchers.iter().zip(0..).filter(|it| ward.done & 1 << it.1 == 0 && *it.0 != self.me);
            let needed = match ward.stage {
                Stage::Hidden if self.pressed.contains(&ward.address) => ward.cut_short,
                Stage::Hidden => 0,
                _ => !0,
            };
            unheard
                .filter(|it| needed & 1 << it.1 != 0)
                .for_each(|it| wanted.entry(*it.0).or_default().push(ward.address));
        }
        for (to, mut members) in wanted {
            // It has only lost a note, unless the watchers' turns are over.
            members
                .retain(|&it| self.ward_at(it).is_some_and(|it| self.now >= it.opened_at + self.patience()));
            members.truncate(MAX_WORDS);
            self.notes.push_back((to, Note::Wanted(members).encode()));
        }
    }

    pub fn handle_note(&mut self, now: Instant, from: NodeId, note: Note) {
        match note {
            Note::Found(words) => {
                for word in words {
                    let lot = self.lots.get_mut(&lot_of(word.first)).filter(|it| it.watchers.contains(&from));
                    lot.into_iter().for_each(|lot| lot.file(from, word));
                }
            }
            Note::Wanted(_)
                if self.telling.answered_at.get(&from).is_some_and(|&at| now < at + ANSWER_GAP) => {}
            Note::Wanted(members) => {
                self.telling.answered_at.insert(from, now);
                self.tell_all_words(from);
                // Its first watchers have probably not gone away sooner.
                let rest = self.patience() * 2;
                for lot in members.into_iter().map(lot_of) {
                    let wards = self.lots.get_mut(&lot).into_iter().flat_map(|it| &mut it.wards);
                    for ward in wards
                        .filter(|it| it.stage == Stage::Settled && !it.is_wanted && now > it.opened_at + rest)
                    {
                        (ward.is_wanted, ward.opened_at) = (true, now);
                    }
                }
            }
        }
        self.review_soon(now);
    }
}
