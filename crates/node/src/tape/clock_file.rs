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
/// An offset that has moved further is saved at once.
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
            if saved.is_none_or(|it| {
                setting.read.mono >= it.read.mono + SAVE_EVERY
                    || setting.offset_ns.abs_diff(it.offset_ns) > LEAST_MOVE_NS
            }) {
                file.save(&encode(setting));
                saved = Some(setting);
            }
        }
    };
    std::thread::Builder::new().name("clock-file".into()).spawn(work).map(|_| running)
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
