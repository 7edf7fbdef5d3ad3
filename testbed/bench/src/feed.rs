//! Plays the script onto the subject's link.

use std::sync::mpsc::Receiver;

use evencast_sys::host::clock;
use evencast_types::Instant;

use crate::cast::Cast;
use crate::peers::{Peers, Request};
use crate::script::Cue;

/// When packets were put on the link.
pub struct Played {
    /// By index: the one that made each order readable.
    pub readable: Vec<Instant>,
    /// Honest peers' fetches.
    pub fetched: Vec<(Request, Instant)>,
}

pub fn play(cues: &Receiver<Cue>, cast: &Cast, peers: &Peers<'_>) -> Played {
    let mut played = Played { readable: vec![Instant::NEVER; cast.venue.orders.len()], fetched: Vec::new() };
    for Cue { at, from, lane, frames, completes, fetches } in cues {
        let feeders = from.is_none().then(|| peers.feeders()).into_iter().flatten();
        for from in from.into_iter().chain(feeders.filter(|&id| fetches.is_none() || !cast.is_colluder(id))) {
            let Some(packet) = peers.seal(from, lane, &frames) else { continue };
            let now = clock::spin_until(at);
            peers.send(&packet);
            completes.iter().for_each(|&index| played.readable[index as usize] = now);
            played.fetched.extend(fetches.map(|(publisher, end)| ((from, publisher, end), now)));
        }
    }
    played
}
