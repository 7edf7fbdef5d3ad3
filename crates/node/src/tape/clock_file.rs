//! Keeps the venue's time across a restart, so that the stop counts towards every expiry.

use std::sync::mpsc::{self, RecvTimeoutError};
use std::time::Duration;

use evencast_replica::{ClockSetting, VenueTime};
use evencast_sys::host::clock;
use evencast_types::{Instant, Now, WallTime};

use crate::clocks::Clocks;
use crate::saved::SavedFile;

const LOOK_EVERY: Duration = Duration::from_millis(200);
const SAVE_EVERY: Duration = Duration::from_secs(10);
/// An offset or a wall clock that has moved further is saved at once.
const LEAST_MOVE_NS: u64 = 20_000_000;

pub fn recall(file: &SavedFile, now: Now) -> VenueTime {
    let Some((saved, boot)) = file.load().and_then(|bytes| decode(&bytes)) else {
        return VenueTime::default();
    };
    VenueTime::resume(now, saved, !boot.is_empty() && boot == clock::boot_id())
}

/// The thread ends when what this returns is dropped.
pub fn keep(file: SavedFile, clocks: Clocks) -> std::io::Result<mpsc::Sender<()>> {
    let (running, end) = mpsc::channel();
    let work = move || {
        let mut saved: Option<ClockSetting> = None;
        while end.recv_timeout(LOOK_EVERY) == Err(RecvTimeoutError::Timeout) {
            let Some(setting) = clocks.setting() else { continue };
            if saved.is_none_or(|it| is_outdated(it, setting)) {
                file.save(&encode(setting));
                saved = Some(setting);
            }
        }
    };
    std::thread::Builder::new().name("clock-file".into()).spawn(work).map(|_| running)
}

/// The next start takes any step that the file lacks for one that came during the stop.
fn is_outdated(saved: ClockSetting, ClockSetting { read, offset_ns }: ClockSetting) -> bool {
    read.mono >= saved.read.mono + SAVE_EVERY
        || offset_ns.abs_diff(saved.offset_ns) > LEAST_MOVE_NS
        || read.wall.nanos_after(saved.read.wall_at(read.mono)).unsigned_abs() > LEAST_MOVE_NS
}

fn encode(ClockSetting { read, offset_ns }: ClockSetting) -> Vec<u8> {
    let figures = [read.mono.as_nanos(), read.wall.as_nanos(), offset_ns as u64].map(u64::to_le_bytes);
    [figures.as_flattened(), &clock::boot_id()].concat()
}

fn decode(bytes: &[u8]) -> Option<(ClockSetting, Vec<u8>)> {
    let [mono, wall, offset] = bytes.as_chunks().0.first_chunk()?.map(u64::from_le_bytes);
    let read = Now { mono: Instant::from_nanos(mono), wall: WallTime::from_nanos(wall) };
    Some((ClockSetting { read, offset_ns: offset as i64 }, bytes[24..].to_vec()))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_step_of_the_wall_clock_is_saved_at_once_though_the_offset_stays() {
        let read = Now { mono: Instant::ZERO, wall: WallTime::from_nanos(1 << 60) };
        let later = Now { mono: read.mono + LOOK_EVERY, wall: read.wall + LOOK_EVERY };
        let setting = |read| ClockSetting { read, offset_ns: 0 };
        let is_saved = |step_ns| is_outdated(setting(read), setting(later.shifted(step_ns)));
        assert_eq!([-1_000_000_000, 0, 1_000_000_000].map(is_saved), [true, false, true]);
    }
}
