//! A node drops the words on a lot that it does not know yet. So it asks for them once it does, since in a large venue
//! they are repeated only after minutes.

use std::collections::BTreeSet;
use std::time::Duration;

use evencast_types::Instant;

use crate::listed::Listed;
use crate::listed::note::Note;

/// Until the first question. Each wait is twice the last, and past the second of these the repeats will do.
const GAPS: [Duration; 2] = [Duration::from_secs(3), Duration::from_secs(60)];

#[derive(Clone, Copy)]
pub(super) struct Asking {
    since: Instant,
    gap: Duration,
}

impl Asking {
    pub fn begin(now: Instant) -> Self {
        Self { since: now, gap: GAPS[0] }
    }
}

impl Listed {
    pub(in crate::listed) fn ask_for_words(&mut self) {
        let now = self.now;
        let Some(Asking { gap, .. }) = self.watch.asking.take_if(|it| now >= it.since + it.gap) else {
            return;
        };
        let tallies =
            self.watch.lots.values().map(|it| &it.tally).filter(|it| it.heard() * 4 < it.watchers.len() * 3);
        let unheard: BTreeSet<_> =
            tallies.flat_map(|it| it.unheard()).filter(|&it| Some(it) != self.me).collect();
        self.watch.asking = Some(Asking { since: now, gap: gap * 2 }).filter(|it| it.gap < GAPS[1]);
        unheard.into_iter().for_each(|to| self.tell(to, Note::Unheard));
    }
}
