//! Which orders count: their expiries, their writers' turns, and who held each name.

use evencast_types::NodeId;
use rustc_hash::{FxHashMap, FxHashSet};

use super::tape::Blocks;
use crate::record::{Call, Deed, Digest, Fact, Mark, TapedOrder, TimedFact, Told};
use crate::verdict::{Promise, Verdict};

struct Holder {
    number: u64,
    turn: u64,
    /// Of the last call that counted.
    place: Option<u64>,
}

struct Judge<'a> {
    calls: FxHashMap<Digest, Call>,
    /// By firm and name.
    holders: FxHashMap<(NodeId, Digest), Holder>,
    counted: FxHashSet<Digest>,
    verdict: &'a mut Verdict,
}

/// The blocks have no hole, and begin before any writer opened.
pub fn check(record: &[TimedFact], blocks: &Blocks, verdict: &mut Verdict) {
    let call =
        |it: &TimedFact| if let Fact::Called(digest, call) = it.fact { Some((digest, call)) } else { None };
    let calls = record.iter().filter_map(call).collect();
    let mut judge = Judge { calls, holders: FxHashMap::default(), counted: FxHashSet::default(), verdict };
    for (&number, block) in blocks {
        judge.holders.retain(|&(firm, name), it| !block.lapsed.contains(&(firm, name, it.number)));
        judge.verdict.tally.lapses += block.lapsed.len() as u64;
        block.orders.iter().for_each(|order| judge.see(number, order));
    }
    for entry in record {
        let Fact::Told(digest, told) = entry.fact else { continue };
        if told != Told::Unknown && (told == Told::Counts) != judge.counted.contains(&digest) {
            let call = judge.calls.get(&digest);
            judge
                .verdict
                .blame(Promise::Turns, format_args!("{call:?} was told {told:?}, and the tape differs"));
        }
    }
}

impl Judge<'_> {
    fn see(&mut self, block: u64, &TapedOrder { ticket, time, terms, .. }: &TapedOrder) {
        let Self { calls, holders, counted, verdict } = self;
        let mut hold = |promise, holds: bool, what: &str| {
            if !holds {
                verdict.blame(promise, format_args!("{ticket} in block {block} {what}"));
            }
        };
        let is_stale = terms.expires.is_some_and(|it| time > it);
        hold(Promise::Expiry, !is_stale || terms.void.is_some(), "counts after its expiry");
        hold(Promise::Expiry, is_stale || terms.void != Some(Mark::Expired), "is expired before its time");
        match terms.writer {
            Some((firm, name, Deed::Open { standby })) if terms.void.is_none() => {
                let fenced = holders.insert((firm, name), Holder { number: block, turn: 0, place: None });
                hold(
                    Promise::Fence,
                    !standby || fenced.is_none(),
                    "is a standby's, and takes a name that is held",
                );
                verdict.tally.openings += 1;
            }
            // An expired order uses its turn.
            Some((firm, name, Deed::Write { number, turn })) if terms.void != Some(Mark::Other) => {
                let Some(holder) = holders.get_mut(&(firm, name)).filter(|it| it.number == number) else {
                    return hold(Promise::Fence, false, "stands, though its writer does not hold the name");
                };
                hold(Promise::Turns, turn == std::mem::replace(&mut holder.turn, turn) + 1, "is out of turn");
                if terms.void.is_none() && ticket.digest != Digest::of(&[]) {
                    let Some(call) = calls.get(&ticket.digest) else {
                        return hold(Promise::Taped, false, "was never published");
                    };
                    hold(Promise::Fence, (call.firm, call.number) == (firm, number), "is another writer's");
                    let before = holder.place.replace(call.place);
                    hold(Promise::Turns, before < Some(call.place), "counts twice, or after a later call");
                    hold(
                        Promise::Expiry,
                        call.expires == terms.expires.is_some(),
                        "has not the expiry of its call",
                    );
                    counted.insert(ticket.digest);
                    verdict.tally.counted += 1;
                }
            }
            _ => {}
        }
        verdict.tally.expired += u64::from(terms.void == Some(Mark::Expired));
    }
}
