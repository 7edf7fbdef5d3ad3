//! Plays the script onto the subject's link.

use std::sync::mpsc::Receiver;

use evencast_sys::host::clock;
use evencast_types::Instant;

use crate::peers::Peers;
use crate::script::Cue;

/// Returns, by index, when the packet that made each order readable was put on the link.
pub fn play(cues: &Receiver<Cue>, peers: &Peers<'_>, orders: usize) -> Vec<Instant> {
    let mut readable = vec![Instant::NEVER; orders];
    for Cue { at, from, lane, frames, completes } in cues {
        let senders = from.into_iter().chain(from.is_none().then(|| peers.feeders()).into_iter().flatten());
        for packet in senders.filter_map(|from| peers.seal(from, lane, &frames)) {
            let now = clock::spin_until(at);
            peers.send(&packet);
            completes.iter().for_each(|&index| readable[index as usize] = now);
        }
    }
    readable
}
