//! Keeps the venue's time across a restart, so that the stop counts towards every expiry.

use std::sync::mpsc::{self, RecvTimeoutError};
use std::time::Duration;

use evencast_replica::{ClockSetting, VenueTime};
use evencast_sys::host::clock::{self, Origin};
use evencast_types::{Instant, Now, WallTime};

use crate::clocks::Clocks;
use crate::saved::SavedFile;

const LOOK_EVERY: Duration = Duration::from_millis(200);
const SAVE_EVERY: Duration = Duration::from_secs(10);
/// An offset or a wall clock that has moved further is saved at once.
const LEAST_MOVE_NS: u64 = 20_000_000;

pub fn recall(file: &SavedFile, now: Now) -> VenueTime {
    let saved = file.load().and_then(|bytes| decode(&bytes, now, clock::origin().as_ref()));
    saved.map_or_else(VenueTime::default, |(saved, is_same_boot)| VenueTime::resume(now, saved, is_same_boot))
}

/// The thread ends when what this returns is dropped.
pub fn keep(file: SavedFile, clocks: Clocks) -> std::io::Result<mpsc::Sender<()>> {
    let (running, end) = mpsc::channel();
    let work = move || {
        let mut saved: Option<ClockSetting> = None;
        while end.recv_timeout(LOOK_EVERY) == Err(RecvTimeoutError::Timeout) {
            let Some(setting) = clocks.setting().and_then(ClockSetting::backed) else { continue };
            if saved.is_none_or(|it| is_outdated(it, setting)) {
                file.save(&encode(setting, clock::origin().as_ref()));
                saved = Some(setting);
            }
        }
    };
    std::thread::Builder::new().name("clock-file".into()).spawn(work).map(|_| running)
}

/// The next start takes any step that the file lacks for one that came during the stop.
fn is_outdated(saved: ClockSetting, ClockSetting { read, offset_ns, .. }: ClockSetting) -> bool {
    read.mono >= saved.read.mono + SAVE_EVERY
        || offset_ns.abs_diff(saved.offset_ns) > LEAST_MOVE_NS
        || read.wall.nanos_after(saved.read.wall_at(read.mono)).unsigned_abs() > LEAST_MOVE_NS
}

fn encode(ClockSetting { read, offset_ns, .. }: ClockSetting, origin: Option<&Origin>) -> Vec<u8> {
    let figures = [read.mono.as_nanos(), read.wall.as_nanos(), offset_ns as u64].map(u64::to_le_bytes);
    let origin = origin.map(|it| [&it.boot_id[..], &it.offset_ns.to_le_bytes()].concat());
    [figures.as_flattened(), &origin.unwrap_or_default()].concat()
}

/// Also says whether the setting's raw reading is by this process's raw clock, which shows `now`.
fn decode(bytes: &[u8], now: Now, origin: Option<&Origin>) -> Option<(ClockSetting, bool)> {
    let [mono, wall, offset] = bytes.as_chunks().0.first_chunk()?.map(u64::from_le_bytes);
    let (wall, offset_ns) = (WallTime::from_nanos(wall), offset as i64);
    let at = |mono| ClockSetting::new(Now { mono: Instant::from_nanos(mono), wall }, offset_ns);
    let Some((origin, rest)) = origin.and_then(|it| Some((it, bytes[24..].strip_prefix(&it.boot_id[..])?)))
    else {
        return Some((at(mono), false));
    };
    let (mono_ns, passed_ns) = (i128::from(mono), now.wall.nanos_after(wall));
    let mono_ns = match rest.try_into() {
        Ok(then) => mono_ns - i128::from(i64::from_le_bytes(then)) + i128::from(origin.offset_ns),
        // An older file names no time namespace, so its raw reading counts only if the wall clock has plainly gone back.
        Err(_) if passed_ns < 0 => mono_ns.min(now.mono.as_nanos().into()),
        Err(_) => i128::from(now.mono.as_nanos()) - i128::from(passed_ns),
    };
    Some(u64::try_from(mono_ns).map_or((at(mono), false), |it| (at(it), true)))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_step_of_the_wall_clock_is_saved_at_once_though_the_offset_stays() {
        let read = Now { mono: Instant::ZERO, wall: WallTime::from_nanos(1 << 60) };
        let later = Now { mono: read.mono + LOOK_EVERY, wall: read.wall + LOOK_EVERY };
        let setting = |read| ClockSetting::new(read, 0);
        let is_saved = |step_ns| is_outdated(setting(read), setting(later.shifted(step_ns)));
        assert_eq!([-1_000_000_000, 0, 1_000_000_000].map(is_saved), [true, false, true]);
    }

    const HOUR_NS: i64 = 3_600_000_000_000;

    fn origin(offset_h: i64) -> Origin {
        Origin { boot_id: b"one boot\n".to_vec(), offset_ns: offset_h * HOUR_NS }
    }

    /// The lead, in hours, of a clerk that saved one of 5 and starts a second later. Each run's time namespace has
    /// an offset, and the wall clock is stepped between them.
    fn lead_h(offsets_h: [i64; 2], step_h: i64, is_of_475c4788: bool) -> i64 {
        let [read, now] = [0, 1].map(|run| Now {
            mono: Instant::from_nanos(((100 + offsets_h[run]) * HOUR_NS) as u64 + run as u64 * 1_000_000_000),
            wall: WallTime::from_nanos((1 << 60) + run as u64 * 1_000_000_000),
        });
        let (now, me) = (now.shifted(step_h * HOUR_NS), evencast_types::NodeId(0));
        let mut bytes = encode(ClockSetting::new(read, 5 * HOUR_NS), Some(&origin(offsets_h[0])));
        bytes.truncate(bytes.len() - 8 * usize::from(is_of_475c4788));
        let (saved, is_same_boot) = decode(&bytes, now, Some(&origin(offsets_h[1]))).unwrap();
        let setting = VenueTime::resume(now, saved, is_same_boot).review(now, me, &[me], WallTime::ZERO);
        (setting.offset_ns + HOUR_NS / 2) / HOUR_NS
    }

    /// 123.2.
    #[test]
    fn another_time_namespace_is_no_step_of_the_wall_clock_and_hides_none() {
        for offsets_h in [[0, 0], [0, 24], [24, 0], [-24, 24]] {
            assert_eq!([0, -2, 2].map(|step_h| lead_h(offsets_h, step_h, false)), [5, 7, 3], "{offsets_h:?}");
        }
    }

    #[test]
    fn a_file_that_names_no_time_namespace_keeps_its_lead() {
        assert_eq!([[0, 0], [0, 24], [24, 0]].map(|offsets_h| lead_h(offsets_h, 0, true)), [5; 3]);
        assert_eq!(lead_h([0, 0], -2, true), 7);
    }
}
