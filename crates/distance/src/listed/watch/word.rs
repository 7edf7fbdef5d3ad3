//! What one watcher says of the sites of one lot.

use std::net::Ipv4Addr;

use evencast_types::NodeId;
use serde::{Deserialize, Serialize};

use crate::Micros;

/// So many words fit in a note, whatever they say.
pub const WORDS_ON_A_PAGE: usize = 60;

/// All that the watcher has against the lot's members from `first` to `last`. It replaces what it said before, so a
/// page may be lost or repeated. A member with no word is where the roster says.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Page {
    pub lot: Ipv4Addr,
    pub first: NodeId,
    pub last: NodeId,
    pub words: Vec<(NodeId, Word)>,
}

impl Page {
    /// Pages that together cover every member.
    pub fn all(lot: Ipv4Addr, mut words: Vec<(NodeId, Word)>) -> Vec<Self> {
        words.sort_by_key(|it| it.0);
        let mut pages = vec![Self { lot, first: NodeId(0), last: NodeId(u16::MAX), words: Vec::new() }];
        for of_one in words.chunk_by(|a, b| a.0 == b.0) {
            let page = pages.last_mut().expect("there is a first");
            if page.words.is_empty() || page.words.len() + of_one.len() <= WORDS_ON_A_PAGE {
                page.words.extend(of_one);
            } else {
                let first = of_one[0].0;
                let last = std::mem::replace(&mut page.last, NodeId(first.0 - 1));
                pages.push(Self { lot, first, last, words: of_one.to_vec() });
            }
        }
        pages
    }
}

/// All but the last two are about every member of the same place.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Word {
    /// I have not seen the route to its gateway yet, or have lost sight of it.
    Unseen,
    Left(Left),
    /// Its gateway answers this much later than its distance explains, as a held queue makes it.
    Delayed(Micros),
    /// The route to this member's own address is not its subnet's.
    Astray(Parting),
    /// It differs from the gateway's, but so do those to some controls, as if by ECMP.
    Split(Split),
}

/// A bit for each of the first controls that met the member's router. ECMP hashes the prober's address too, so it splits
/// them differently for each watcher. Controls that have moved along with the member are the same for all.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Split(pub u8);

/// The route to a gateway cannot be shown to reach the router that is timed for it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Left {
    pub station: Ipv4Addr,
    /// How much of the round trip that is credited by that router the route does not show.
    pub nearer: Micros,
    pub evidence: Shown,
}

/// The shortfall of a site that is *adrift*. Its route has left the anchor, and its gateway does not say where it ends. The
/// site may then be right beside some sender, however far it is from the watchers.
pub const ANY_DISTANCE: Micros = Micros(1_000_000);

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Shown {
    /// This router now stands right before the gateway.
    Hop(Ipv4Addr),
    /// The route ends in silence, but not where the route to the station does.
    Parted,
    /// It has ended in silence for so long that no ordinary flood explains it.
    Lapsed,
}

/// Where a member's route parts from its subnet's.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Parting {
    /// No probe to the gateway expires there, so only other addresses of the subnet show it, and a colluder may have had
    /// those moved. It costs the member only its last link.
    AtLastRouter,
    /// The gateway's own route shows it.
    Above,
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::MAX_NOTE_BYTES;
    use crate::listed::note::Note;

    #[test]
    fn the_longest_words_of_a_crowded_lot_fill_pages_that_fit_and_cover_every_member() {
        let address = Ipv4Addr::BROADCAST;
        let left =
            Word::Left(Left { station: address, nearer: Micros(i32::MAX), evidence: Shown::Hop(address) });
        let words: Vec<_> = (60_000..60_500).flat_map(|id| [(NodeId(id), left); 3]).collect();
        let pages = Page::all(address, words.clone());
        assert_eq!(pages.iter().flat_map(|page| page.words.clone()).collect::<Vec<_>>(), words);
        assert!(pages.windows(2).all(|it| it[0].last.0 + 1 == it[1].first.0));
        for page in pages {
            assert!(page.words.iter().all(|it| (page.first..=page.last).contains(&it.0)));
            assert!(Note::Watched(vec![page]).encode_under(u32::MAX).len() <= MAX_NOTE_BYTES);
        }
    }
}
