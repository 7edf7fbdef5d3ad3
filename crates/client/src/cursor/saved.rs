//! A cursor as JSON, which the commands and both libraries share.

use std::borrow::Cow;
use std::collections::{BTreeMap, BTreeSet, VecDeque};

use evencast_types::NodeId;
use serde::{Deserialize, Serialize};

use super::bookmark::MOST_PACKED_PIECES;
use super::copies::{ByPublisher, Copies, MOST_SUPERSEDED};
use super::links::Earlier;
use super::mark::{Mark, marks};
use super::pieces::Packed;
use super::recent::Recent;
use super::turns::{SavedWriter, ShownTurns};
use super::{Cursor, MAX_JUMPS, Positions, Stream};
use crate::LastOrder;

const VERSION: u64 = 1;

#[derive(Debug, thiserror::Error)]
pub enum CursorError {
    #[error(transparent)]
    Json(#[from] serde_json::Error),
    #[error("its `version` is not {VERSION}")]
    Version,
    #[error("it has too many {0}")]
    TooLarge(&'static str),
    #[error("its `packed` orders are damaged, or too many")]
    Packed,
    #[error(transparent)]
    Event(#[from] crate::json::DecodeError),
}

#[derive(Serialize, Deserialize)]
struct Saved<'a> {
    version: u64,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    venue: Option<String>,
    cursor: Positions,
    /// A cursor that was made from positions alone has none.
    #[serde(default)]
    memory: BTreeMap<NodeId, Memory<'a>>,
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    writers: BTreeMap<NodeId, Vec<SavedWriter>>,
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    forgotten: BTreeMap<NodeId, (u64, u64)>,
    #[serde(default, skip_serializing_if = "is_empty_list")]
    unconfirmed: Option<Cow<'a, ByPublisher>>,
    /// In a large bookmark, it takes the place of `unconfirmed`. That is `null` then, so that a reader which does not
    /// know this field refuses the cursor.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    packed: BTreeMap<NodeId, Packed>,
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    superseded: Cow<'a, ByPublisher>,
}

fn is_empty_list(pieces: &Option<Cow<'_, ByPublisher>>) -> bool {
    pieces.as_ref().is_some_and(|it| it.is_empty())
}

impl Saved<'_> {
    /// Whether it has passed orders without keeping what an abandonment needs. Up to release 0.4.0, no cursor kept the
    /// numbers of a writer's orders, and a brief one kept no order at all.
    fn lacks_records(&self) -> bool {
        let any = |holds: fn(&Memory) -> bool| self.memory.values().any(holds);
        let is_old = self.unconfirmed.as_ref().is_none_or(|it| it.is_empty())
            && !any(|it| it.confirmed.or(it.unrecorded).is_some());
        let has_read = self.venue.is_none() || any(|it| it.last.is_some() || !it.jumps.is_empty());
        is_old && (!self.writers.is_empty() || has_read && !any(|it| it.recent.first().is_some()))
    }
}

#[derive(Deserialize)]
struct Heading {
    version: Option<u64>,
}

#[derive(Serialize, Deserialize)]
struct Memory<'a> {
    jumps: Cow<'a, VecDeque<(u64, u64)>>,
    #[serde(with = "marks")]
    abandoned: Vec<Mark>,
    recent: Cow<'a, Recent>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    holder: Option<u32>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    last: Option<LastOrder>,
    #[serde(default, skip_serializing_if = "Earlier::is_empty")]
    earlier: Cow<'a, Earlier>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    confirmed: Option<u64>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    unrecorded: Option<u64>,
}

impl Cursor {
    /// All that another process needs in order to go on exactly as this one would, as JSON. It takes 27 bytes
    /// for each order of the last 100 s.
    pub fn save(&self) -> String {
        self.save_with(|stream| Cow::Borrowed(&stream.recent), BTreeMap::new())
    }

    /// A small form, to save often. It leaves out the orders that are on the tape, which cannot come again.
    pub fn save_brief(&self) -> String {
        self.save_with(
            |stream| Cow::Owned(stream.recent.since(stream.confirmed.unwrap_or(0))),
            BTreeMap::new(),
        )
    }

    /// `packed` has all the unconfirmed copies, or none.
    pub(super) fn save_with(
        &self,
        keep: fn(&Stream) -> Cow<'_, Recent>,
        packed: BTreeMap<NodeId, Packed>,
    ) -> String {
        let memory = self.streams.iter().map(|(&publisher, stream)| {
            let Stream { holder, last, confirmed, .. } = *stream;
            let (jumps, abandoned) =
                (Cow::Borrowed(&stream.jumps), stream.abandoned.iter().copied().collect());
            let (unrecorded, earlier) = (stream.unrecorded_end(), Cow::Borrowed(&stream.earlier));
            (
                publisher,
                Memory {
                    jumps,
                    abandoned,
                    recent: keep(stream),
                    holder,
                    last,
                    earlier,
                    confirmed,
                    unrecorded,
                },
            )
        });
        let saved = Saved {
            version: VERSION,
            venue: self.venue.clone(),
            cursor: self.positions(),
            memory: memory.collect(),
            writers: self.copies.shown.save(),
            forgotten: self.copies.shown.forgotten.clone(),
            unconfirmed: packed.is_empty().then_some(Cow::Borrowed(&self.copies.unconfirmed)),
            packed,
            superseded: Cow::Borrowed(&self.copies.superseded),
        };
        serde_json::to_string(&saved).expect("every key is a number")
    }

    /// Reads either form, whether a library or `evencast subscribe` saved it.
    pub fn load(text: &str) -> Result<Self, CursorError> {
        if serde_json::from_str::<Heading>(text)?.version != Some(VERSION) {
            return Err(CursorError::Version);
        }
        let (mut saved, mut room): (Saved, _) = (serde_json::from_str(text)?, MOST_PACKED_PIECES);
        for (publisher, packed) in std::mem::take(&mut saved.packed) {
            saved
                .unconfirmed
                .get_or_insert_default()
                .to_mut()
                .insert(publisher, packed.unpack(&mut room).ok_or(CursorError::Packed)?);
        }
        let lacks_records = saved.lacks_records();
        let (unconfirmed, mut superseded) =
            (saved.unconfirmed.unwrap_or_default().into_owned(), saved.superseded.into_owned());
        for pieces in superseded.values_mut() {
            pieces.keep_last(MOST_SUPERSEDED);
        }
        let shown = ShownTurns::load(saved.writers, saved.forgotten);
        let copies = Copies { shown, unconfirmed, superseded, is_node_level: false };
        let mut cursor = Self { venue: saved.venue, copies, ..Self::unread_before(saved.cursor) };
        for (publisher, Memory { jumps, abandoned, recent, holder, last, earlier, confirmed, unrecorded }) in
            saved.memory
        {
            if jumps.len() > MAX_JUMPS {
                return Err(CursorError::TooLarge("jumps"));
            }
            let stream = cursor.stream(publisher);
            (stream.unrecorded, stream.earlier) = (unrecorded.unwrap_or(0), earlier.into_owned());
            (stream.jumps, stream.recent, stream.confirmed) =
                (jumps.into_owned(), recent.into_owned(), confirmed);
            (stream.abandoned, stream.holder, stream.last) = (BTreeSet::from_iter(abandoned), holder, last);
        }
        if lacks_records {
            for stream in cursor.streams.values_mut() {
                stream.unrecorded = stream.next;
            }
        }
        Ok(cursor)
    }
}
