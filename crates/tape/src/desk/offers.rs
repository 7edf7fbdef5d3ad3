//! Which publishers' offers a report names. No node logs an offer, so once a third of the clerks name one, the tape waits
//! until the others have fetched it from them. See `journal/bugs/180.9-offered-shares-hold-up-the-tape.md`.

use evencast_types::NodeId;

use crate::Row;
use crate::slot::{HEARTBEAT, Slot};

/// A report names so many bytes of the smallest offers, and as many again by lot. It is one answer between clerks.
const NAMED_BYTES: usize = 512 << 10;

/// One publisher's late rows, which need so many bytes of offers.
pub(super) struct Offered {
    pub publisher: NodeId,
    pub bytes: usize,
    pub rows: Vec<Row>,
}

/// The smallest go first, so that an opening waits for nobody. The lot gives each of the others its turn. It goes by the
/// first slot that is not `taped`, so all desks draw alike, and draw no more while the tape waits.
pub(super) fn named(mut offered: Vec<Offered>, taped: Slot) -> impl Iterator<Item = Row> {
    let fitting = |all: &[Offered]| {
        let totals = all.iter().scan(0, |total, it| {
            *total += it.bytes;
            Some(*total)
        });
        totals.take_while(|&it| it <= NAMED_BYTES).count()
    };
    offered.sort_by_key(|it| it.bytes);
    let smallest = fitting(&offered);
    let lot = |it: &Offered| *blake3::hash(&crate::encode(&(taped / HEARTBEAT, it.publisher))).as_bytes();
    offered[smallest..].sort_by_cached_key(lot);
    offered.truncate(smallest + fitting(&offered[smallest..]).max(1));
    offered.into_iter().flat_map(|it| it.rows)
}
