//! What a bookmark may cost for each of its bytes, and bookmarks that try to cost more. The fuzz target `bookmark`
//! shares this file.

use std::collections::BTreeMap;
use std::time::Duration;

use evencast_client::{Cursor, Event, NodeId};

/// The most is taken by positions alone, at nine bytes for each of up to 65,536 publishers.
const HEAP_PER_BYTE: u64 = 128;
/// For the events of an abandonment that splits as many pieces as it may.
const HEAP_OF_ANY: u64 = 16 << 20;
const TIME_PER_BYTE: Duration = Duration::from_nanos(1000);
const TIME_OF_ANY: Duration = Duration::from_millis(100);

/// Unlike the wall clock, it does not run while the machine is busy with something else.
fn processor_time() -> Duration {
    let text = std::fs::read_to_string("/proc/thread-self/schedstat").unwrap();
    Duration::from_nanos(text.split(' ').next().unwrap().parse().unwrap())
}

/// All that a node does with it: it resumes, and then one publisher loses its orders. Gives the next bookmark.
fn resume(bookmark: &str) -> Option<String> {
    let mut cursor = Cursor::from_bookmark(bookmark).ok()?;
    let tell = |cursor: &mut Cursor, events: Vec<Event>| {
        for mut event in events {
            cursor.admit(&mut event);
        }
    };
    cursor.bookmark();
    let orphans = cursor.orphans();
    tell(&mut cursor, orphans);
    let parts = cursor.divide(NodeId(1), 0, u64::MAX);
    tell(&mut cursor, parts);
    cursor.confirm(&cursor.positions());
    Some(cursor.bookmark())
}

/// Instrumented code may be so many times `slower`. False if the bookmark is refused.
pub fn check(bookmark: &str, slower: u32) -> bool {
    let (began, mut next) = (processor_time(), None);
    let heap = allocation_counter::measure(|| next = resume(bookmark)).bytes_max;
    let (took, bytes) = (processor_time() - began, bookmark.len());
    assert!(heap <= HEAP_OF_ANY + HEAP_PER_BYTE * bytes as u64, "{bytes} bytes took {heap} of heap");
    assert!(took <= slower * (TIME_OF_ANY + TIME_PER_BYTE * bytes as u32), "{bytes} bytes took {took:?}");
    next.inspect(|it| assert!(Cursor::from_bookmark(it).is_ok(), "a node must read what it has written"))
        .is_some()
}

/// So many bytes of a recipe make one step.
pub const STEP_BYTES: usize = 14;

/// Each step of the recipe adds up to `most` entries of one kind. Their numbers begin at an extreme or near one, and
/// each rises or falls by its own stride.
pub fn build(recipe: &[u8], most: u64) -> String {
    const STARTS: [u64; 8] = [0, 1, 2, 4096, 32_767, 1 << 19, 1 << 40, u64::MAX];
    const STRIDES: [i64; 8] = [0, 0, 1, 1, 2, -1, -2, 32_767];
    let mut lists = BTreeMap::<&str, BTreeMap<u16, Vec<String>>>::new();
    let mut lines = Vec::new();
    for step in recipe.as_chunks::<STEP_BYTES>().0 {
        let count = most >> (step[1] % 4 * 4);
        let number = |field: usize, at: u64| {
            let [start, stride] = [step[2 * field + 2], step[2 * field + 3]].map(|it| usize::from(it % 8));
            STARTS[start].wrapping_add_signed(STRIDES[stride] * at as i64)
        };
        let runs =
            |count| (0..count).map(|at| format!("[{0},{0}]", number(2, at))).collect::<Vec<_>>().join(",");
        for at in 0..count.max(1) {
            let [sequence, length, turn, second] = [0, 1, 2, 3].map(|field| number(field, at));
            // Most steps concern the same few members and writers.
            let [member, writer] =
                [4, 5].map(|it| if step[2 * it + 2] < 64 { number(it, at) as u16 } else { 1 });
            let (to, nanos) = (sequence.saturating_add(length), second.wrapping_mul(1_000_000_000));
            let mut add = |list, entry| lists.entry(list).or_default().entry(member).or_default().push(entry);
            let event = |kind, rest| format!(r#"{{"type":"{kind}","publisher":{member},{rest}}}"#);
            let order = || {
                let times = format!(r#""instant_ns":{nanos},"arrived_ns":{nanos},"arrival":"late""#);
                format!(r#""sequence":{sequence},"id":"{turn:x}",{times},"text":"x""#)
            };
            let tag = format!(r#""firm":1,"writer":{{"name":"m","number":{writer},"turn":{turn}}}"#);
            let piece = format!(r#"[{sequence},{to},{turn},[1,{writer},"m",0]]"#);
            match step[0] % 12 {
                0 => add("cursor", sequence.to_string()),
                1 => add("unconfirmed", piece),
                2 => add("superseded", piece),
                3 => add("writers", format!(r#"{{"name":"m","number":{writer},"turns":[{}]}}"#, runs(1))),
                4 if at == 0 => add("writers", format!(r#"["m",{writer},null,[{}]]"#, runs(count))),
                4 => break,
                5 => add("memory", format!(r#"[{sequence},{second},"{}="]"#, "A".repeat(27))),
                6 => lines.push(event("order", order())),
                7 | 8 => lines.push(event("order", format!("{},{tag}", order()))),
                9 => lines.push(event("abandoned", format!(r#""from":{sequence},"to":{to}"#))),
                10 => lines.push(event("superseded", format!(r#""from":{sequence},"to":{to}"#))),
                _ => lines.push(event("restart", format!(r#""next":{sequence}"#))),
            }
        }
    }
    lists.entry("cursor").or_default();
    let lists = lists.iter().map(|(&name, members)| {
        let members = members.iter().map(|(member, entries)| match name {
            "cursor" => format!(r#""{member}":{}"#, entries[0]),
            "memory" => format!(r#""{member}":[[],"",[{}]]"#, entries.join(",")),
            _ => format!(r#""{member}":[{}]"#, entries.join(",")),
        });
        format!(r#""{name}":{{{}}}"#, Vec::from_iter(members).join(","))
    });
    lines.insert(0, format!(r#"{{"version":1,"venue":"v",{}}}"#, Vec::from_iter(lists).join(",")));
    lines.join("\n")
}
