//! What this node has told others of each publisher. It is in the log, so a restart forgets none of it.

use evencast_types::{NodeId, Roster};

use super::Streams;
use crate::store::{Record, Store, Word};

impl<L: Store> Streams<L> {
    pub fn word(&self, publisher: NodeId) -> Word {
        self.words.get(&publisher).copied().unwrap_or(Word { publisher, ..Word::default() })
    }

    /// Nobody may be told of it until the log is durable up to `appended`.
    pub fn give_word(&mut self, word: Word) {
        if self.word(word.publisher) != word {
            self.words.insert(word.publisher, word);
            self.append(Record::Word(word));
        }
    }

    /// The chain of a member that has left ends at the head.
    pub fn make_final(&mut self, publisher: NodeId) {
        self.streams[publisher.index()].is_final = true;
        self.give_word(Word { is_final: true, ..self.word(publisher) });
    }

    /// Somebody who edits a venue file can bring an id back.
    pub(super) fn review_final_chains(&mut self, roster: &Roster) {
        let mut words: Vec<_> = self.words.values().filter(|word| word.is_final).copied().collect();
        words.sort_unstable_by_key(|word| word.publisher);
        for word in words {
            let is_final = roster.member(word.publisher).is_none();
            self.streams
                .get_mut(word.publisher.index())
                .into_iter()
                .for_each(|stream| stream.is_final = is_final);
            self.give_word(Word { is_final, ..word });
        }
    }

    /// Call it before a batch is written. Batches without any word would pass for a log of format 1 at the next start.
    pub(super) fn mark_first_word(&mut self, me: NodeId) {
        if self.words.is_empty() {
            self.words.insert(me, self.word(me));
            self.append(Record::Word(self.word(me)));
        }
    }

    /// A log of format 1 does not say what was acknowledged, so any of it may have been.
    pub(super) fn stand_by_all_that_is_held(&mut self) {
        for publisher in (0..self.streams.len()).map(|id| NodeId(id as u16)) {
            self.give_word(self.word(publisher).acknowledging(self.head(publisher).end));
        }
    }
}
