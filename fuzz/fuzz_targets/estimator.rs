//! An estimator that starts from any saved state, and hears any notes and any ICMP.
#![no_main]

use std::net::{Ipv4Addr, SocketAddrV4};
use std::sync::Arc;
use std::time::Duration;

use arbitrary::Arbitrary;
use evencast_distance::{Estimator, MAX_NOTE_BYTES, Output};
use evencast_estimator::Distances;
use evencast_types::{Instant, Member, NodeId, PublicKey, Roster, Rules};

#[derive(Arbitrary, Debug)]
struct Input<'a> {
    members: u8,
    steps: Vec<Step<'a>>,
    saved: Option<&'a [u8]>,
}

#[derive(Arbitrary, Debug)]
enum Step<'a> {
    Up {
        peer: u8,
    },
    /// From `voices` members in a row, since one alone is seldom believed.
    Note {
        from: u8,
        voices: u8,
        bytes: &'a [u8],
    },
    /// A reply that quotes a recent probe, from an address near the members'.
    Reply {
        probe: u8,
        from: [u8; 2],
        kind: u8,
        code: u8,
        after_us: u16,
    },
    Arrival {
        publisher: u8,
        orders: u16,
        offset_ns: i64,
    },
    Roster {
        members: u8,
    },
    /// Save, change these bytes, and start again.
    Restart {
        changes: Vec<(u16, u8)>,
    },
    Wait {
        ms: u16,
    },
}

fn roster(members: u8) -> Arc<Roster> {
    let member = |id: u8| Member {
        id: NodeId(id.into()),
        name: id.to_string(),
        keys: vec![PublicKey([id; 32])],
        address: SocketAddrV4::new(Ipv4Addr::new(10, 0, id / 2, 10 + id % 2), 7400),
        gateway: None,
    };
    let members = (0..=members % 128).map(member).collect();
    Arc::new(Roster::new("fuzz".into(), [1; 32], Rules::default(), members, Vec::new()).unwrap())
}

fn reply(probe: &[u8], from: [u8; 2], kind: u8, code: u8) -> Vec<u8> {
    let icmp = match [0, 3, 11, 11][usize::from(kind % 4)] {
        0 => [&[0, 0, 0, 0], &probe[24..]].concat(),
        kind => [&[kind, code % 16, 0, 0, 0, 0, 0, 0], probe].concat(),
    };
    let mut packet =
        vec![0x45, 0, 0, 20 + icmp.len() as u8, 0, 0, 0, 0, 60, 1, 0, 0, 10, 0, from[0], from[1]];
    packet.extend(probe[12..16].iter().chain(&icmp));
    evencast_fuzz::mend_icmp_checksum(&mut packet);
    packet
}

libfuzzer_sys::fuzz_target!(|input: Input<'_>| {
    let (mut now, mut roster) = (Instant::from_nanos(1 << 40), roster(input.members));
    let mut estimator = Distances::new(NodeId(0), roster.clone(), [2; 32], input.saved, now);
    let (mut probes, mut has_evidence) = (Vec::<Vec<u8>>::new(), input.saved.is_some());
    for step in input.steps.into_iter().take(200) {
        let member = |number: u8| roster.ids()[usize::from(number) % roster.ids().len()];
        let peer = |number: u8| Some(member(number)).filter(|&id| id != NodeId(0));
        match step {
            Step::Up { peer: number } => {
                peer(number).into_iter().for_each(|id| estimator.handle_peer_up(now, id))
            }
            Step::Note { from, voices, bytes } => {
                for from in (0..=voices).filter_map(|voice| peer(from.wrapping_add(voice))) {
                    estimator.handle_note(now, from, &bytes[..bytes.len().min(MAX_NOTE_BYTES)]);
                }
            }
            Step::Reply { probe, from, kind, code, after_us } => {
                now += Duration::from_micros(after_us.into());
                if let Some(probe) = probes.iter().rev().nth(probe.into()) {
                    estimator.handle_icmp(now, &reply(probe, from, kind, code));
                    has_evidence = true;
                }
            }
            Step::Arrival { publisher, orders, offset_ns } => {
                peer(publisher)
                    .into_iter()
                    .for_each(|id| estimator.handle_arrival(now, id, orders, offset_ns));
            }
            Step::Roster { members } => {
                roster = self::roster(members);
                estimator.set_roster(now, roster.clone());
            }
            Step::Restart { changes } => {
                let mut saved = estimator.save();
                for (at, byte) in changes {
                    saved.get_mut(usize::from(at)).into_iter().for_each(|old| *old = byte);
                    has_evidence = true;
                }
                estimator = Distances::new(NodeId(0), roster.clone(), [3; 32], Some(&saved), now);
            }
            Step::Wait { ms } => now += Duration::from_millis(ms.into()),
        }
        if estimator.poll_timeout().is_some_and(|due| due <= now) {
            estimator.handle_timeout(now);
        }
        while let Some(output) = estimator.poll_output() {
            match output {
                Output::Probe(probe) => {
                    estimator.handle_probe_sent(probe.id, now);
                    probes.push(probe.packet);
                }
                Output::Note { bytes, .. } | Output::NoteFrom { bytes, .. } => {
                    assert!(bytes.len() <= MAX_NOTE_BYTES)
                }
                Output::SourcePort { .. } => {}
            }
        }
    }
    for &id in roster.ids() {
        estimator.verdict(id);
        assert!(has_evidence || estimator.one_way(id).is_none_or(|delay| delay.is_zero()));
    }
});
