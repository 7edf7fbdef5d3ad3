//! A log whose files have been changed, with their checksums made right again or not.
#![no_main]

use std::fs;
use std::ops::ControlFlow;

use arbitrary::Arbitrary;
use evencast_proto::Store;
use evencast_proto::store::Unreadable;
use evencast_store::{Halt, Log, Options};
use evencast_types::{NodeId, Sequence};

const FIXTURE: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../crates/store/fixtures/version-1");
/// Far more than the fixture has batches.
const MOST_STOPS: u32 = 200;

#[derive(Arbitrary, Debug)]
struct Damage {
    lose_checkpoint: bool,
    mend_checksums: bool,
    /// Which file, where in it, and the new byte.
    changes: Vec<(u8, u16, u8)>,
}

fn checksum(salt: u32, position: u64, bytes: &[u8]) -> [u8; 4] {
    let mut hasher = crc32fast::Hasher::new_with_initial(salt);
    hasher.update(&position.to_le_bytes());
    hasher.update(bytes);
    hasher.finalize().to_le_bytes()
}

fn mend_segment(salt: u32, mut position: u64, mut bytes: &mut [u8]) -> Option<()> {
    loop {
        let length = u32::from_le_bytes(*bytes.get(4..)?.first_chunk()?);
        let (sum, covered) = bytes.split_off_mut(..length as usize)?.split_first_chunk_mut()?;
        *sum = checksum(salt, position, covered);
        position += u64::from(length);
    }
}

fn read_chain(log: &Log, publisher: NodeId) -> Result<(), Unreadable> {
    let mut reached = None;
    log.read(publisher, Sequence::ZERO, &mut |batch| {
        assert!(reached.is_none_or(|end| end == batch.header().previous.end));
        reached = Some(batch.header().end());
        ControlFlow::Continue(())
    })
}

libfuzzer_sys::fuzz_target!(|damage: Damage| {
    let identity = fs::read_to_string(format!("{FIXTURE}/identity")).unwrap();
    let salt =
        identity.lines().find_map(|line| u32::from_str_radix(line.strip_prefix("salt ")?, 16).ok()).unwrap();
    let names = fs::read_dir(FIXTURE).unwrap().map(|file| file.unwrap().file_name().into_string().unwrap());
    let mut names: Vec<_> = names.filter(|name| !(damage.lose_checkpoint && name == "checkpoint")).collect();
    names.sort();

    let dir = tempfile::tempdir().unwrap();
    let mut is_far = false;
    for (number, name) in names.iter().enumerate() {
        let mut bytes = fs::read(format!("{FIXTURE}/{name}")).unwrap();
        for &(_, at, byte) in damage.changes.iter().filter(|change| usize::from(change.0 % 8) == number) {
            let at = usize::from(at) % bytes.len();
            bytes[at] = byte;
        }
        if let Some(start) = name.strip_suffix(".log").filter(|_| damage.mend_checksums) {
            mend_segment(salt, start.parse().unwrap(), &mut bytes);
        } else if name == "checkpoint" && damage.mend_checksums {
            let (covered, sum) = bytes.split_last_chunk_mut().unwrap();
            *sum = checksum(salt, 0, covered);
            is_far = u64::from_le_bytes(*bytes.first_chunk().unwrap()) > 1 << 19;
        }
        fs::write(dir.path().join(name), bytes).unwrap();
    }

    let options = Options {
        dir: dir.path().into(),
        venue: "test venue".into(),
        node: NodeId(0),
        retention_bytes: 1 << 20,
    };
    let Ok(mut log) = Log::open(options, |_| ()) else { return };
    // A read may stop only at damage that the log asks peers about, and goes on once they turn out to have nothing.
    let mut stops = 0;
    let mut give_up_holes = |log: &mut Log| {
        stops += 1;
        assert!(!damage.changes.is_empty() && stops < MOST_STOPS, "a read makes no progress");
        log.holes().into_iter().for_each(|hole| log.give_up(hole, None));
    };
    for (publisher, _) in log.reader().tail().0 {
        while read_chain(&log, publisher).is_err() {
            give_up_holes(&mut log);
        }
    }
    let mut tail = log.reader().replay(|_| Sequence::ZERO);
    while !tail.is_caught_up() {
        match tail.read(&mut Vec::new()) {
            Ok(()) => {}
            Err(Halt::Unreadable) => give_up_holes(&mut log),
            // A checkpoint that claims a far position retires every segment.
            Err(Halt::Lapsed) => return assert!(is_far),
        }
    }
});
