//! What the log notes of each publisher's gaps.

use evencast_types::{NodeId, Sequence};

use super::Streams;
use crate::jumps::Jump;
use crate::store::{Record, Store, Word};

impl<L: Store> Streams<L> {
    pub fn word(&self, publisher: NodeId) -> Word {
        self.words.get(&publisher).copied().unwrap_or(Word { publisher, ..Word::default() })
    }

    /// The chain's final head is about to move to `end`. If that passes over a tail, only a hash can still show that
    /// the tail is final. The log notes where it began, since a later start would not know.
    pub(super) fn note_unproven(&mut self, publisher: NodeId, end: Sequence) {
        let from = self.final_head(publisher).end;
        let head = self.streams.get(publisher.index()).map_or(Sequence::ZERO, |it| it.head.end);
        if Sequence::ZERO < from && from < head && head < end {
            self.give_word(Word { unproven: Jump { from, to: head + 1 }, ..self.word(publisher) });
        }
    }

    /// The unproven tail, if the chain still ends with it. Across a gap no hash leads back there, and the tape may have
    /// abandoned it or taken another version.
    pub(super) fn doubt_before_gap(&self, publisher: NodeId) -> Jump {
        let unproven = self.word(publisher).unproven;
        if unproven.to == self.head(publisher).end + 1 { unproven } else { Jump::default() }
    }

    pub fn give_word(&mut self, word: Word) {
        if self.word(word.publisher) != word {
            self.words.insert(word.publisher, word);
            self.append(Record::Word(word));
        }
    }
}
