//! Rebuilding the index from the checkpoint and the segments after it.

use std::io;
use std::os::unix::fs::FileExt;

use crate::checkpoint::Checkpoint;
use crate::directory::Directory;
use crate::disk::{Disk, MAX_COMMIT_BYTES};
use crate::entry::MAX_FRAME_BYTES;
use crate::segment::Segment;

pub struct Recovered {
    /// The index at the log's end.
    pub state: Checkpoint,
    /// Never empty. The last one ends exactly at the log's end.
    pub segments: Vec<Segment>,
}

/// Whatever follows the last segment's first bad frame is cut. After a power loss that is a torn
/// write, which nobody was told is durable. If it is rot instead, the node is as one with an old disk,
/// and its peers give back what it lost: better than keeping the later records around a hole.
pub fn recover(directory: &Directory, disk: &mut impl Disk) -> io::Result<Recovered> {
    let mut segments = directory.segments()?;
    let mut state = directory.read_checkpoint()?.unwrap_or_default();
    let unread = state.position;
    advance(&mut state, &segments, u64::MAX)?;
    match segments.last().filter(|last| last.start >= unread) {
        Some(last) => {
            let valid_bytes = state.position - last.start;
            let cut_bytes = last.file.metadata()?.len().saturating_sub(valid_bytes);
            if cut_bytes > 0 {
                tracing::warn!(cut_bytes, "the log ends in a torn or damaged record, and was cut there");
                last.file.set_len(valid_bytes)?;
            }
            commit_again(last, valid_bytes, disk)?;
            directory.sync()?;
        }
        None => segments.push(directory.create_segment(state.position)?),
    }
    Ok(Recovered { state, segments })
}

/// A killed process leaves a last commit that can be read, but may not be on disk. A sync alone would not
/// show that: after one has failed, Linux takes the pages for clean. So they are written again.
fn commit_again(last: &Segment, valid_bytes: u64, disk: &mut impl Disk) -> io::Result<()> {
    let offset = valid_bytes.saturating_sub(MAX_COMMIT_BYTES + MAX_FRAME_BYTES as u64);
    let mut bytes = vec![0; (valid_bytes - offset) as usize];
    last.file.read_exact_at(&mut bytes, offset)?;
    disk.commit(&last.file, offset, &bytes)
}

/// Applies the segments that start from `state.position` and before `until`. Damage costs the rest
/// of its segment, and each chain that loses a batch there starts afresh with its next one.
pub fn advance(state: &mut Checkpoint, segments: &[Segment], until: u64) -> io::Result<()> {
    let unread = state.position..until;
    for (at, segment) in segments.iter().enumerate().filter(|(_, segment)| unread.contains(&segment.start)) {
        let end = segments.get(at + 1).map(|next| next.start);
        state.position = segment.start;
        loop {
            let run = segment.run(state.position..end.unwrap_or(u64::MAX))?;
            let Some(last) = run.last() else { break };
            state.position = last.after();
            run.into_iter().for_each(|entry| state.index.apply(entry));
        }
        if let Some(end) = end.filter(|&end| end > state.position) {
            tracing::warn!(from = state.position, to = end, "the log is damaged between these positions");
            state.position = end;
        }
    }
    Ok(())
}
