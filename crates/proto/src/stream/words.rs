//! What the log notes of each publisher's gaps.

use evencast_types::NodeId;

use super::Streams;
use crate::store::{Record, Store, Word};

impl<L: Store> Streams<L> {
    pub fn word(&self, publisher: NodeId) -> Word {
        self.words.get(&publisher).copied().unwrap_or(Word { publisher, ..Word::default() })
    }

    pub fn give_word(&mut self, word: Word) {
        if self.word(word.publisher) != word {
            self.words.insert(word.publisher, word);
            self.append(Record::Word(word));
        }
    }
}
