//! What holds of every chain between two steps. Tests and simulations with debug assertions check it at each change.

use evencast_types::NodeId;

use super::Streams;
use crate::store::Store;

impl<L: Store> Streams<L> {
    pub fn debug_check(&self, publisher: NodeId) {
        if !cfg!(debug_assertions) {
            return;
        }
        let (head, last) = (self.head(publisher), self.final_head(publisher));
        assert!(self.named(publisher) <= head.end, "followers hear only of what was handed over");
        let Some(tail) = self.tails.get(&publisher).filter(|it| !it.is_empty()) else {
            return;
        };
        assert!(tail[0].end > last.end, "nothing in a tail is final");
        assert_eq!(tail.back(), Some(&head), "a tail ends at the head");
        assert!(tail.iter().rev().take(2).is_sorted_by(|a, b| a.end > b.end), "a tail's numbers rise");
    }
}
