//! A sole founder that has handed over, and claims a longer tape of its own.

use bytes::Bytes;
use evencast_proto::{Production, Suite};
use evencast_replica::{Form, Note};
use evencast_tape::{Ballot, Bench, Certificate, Ledger, Tip, Vote, encode};

use super::host::Host;

/// What it sends in place of the end of an answer.
pub fn lies(founder: &Host, victim: &Host, note: Bytes) -> Vec<Bytes> {
    let reader = &victim.process.as_ref().expect("it is a peer").reader;
    let base = reader.base(u64::MAX).ok().and_then(|it| Ledger::decode(&it.read().ok()?));
    // A node that has yet to pass the founder's blocks cannot tell, which is bug 73.14.
    let (Some(Note::End { will_feed, .. }), Some(mut base)) =
        (Note::decode(&note), base.filter(|it| it.tip().committee > 0))
    else {
        return vec![note];
    };
    while reader.entry(base.blocks()).is_ok_and(|it| base.replay(&it.certified).is_ok()) {}
    let next = base.blocks() + 5000;
    let tip = Tip { epoch: 0, committee: 0, blocks: next, next: None, ..base.tip().clone() };
    let ballot = Ballot { height: 1, parent: [0; 32], grounds: [0; 32], tip: tip.clone() };
    let vote = Vote::Finalize { view: 1, parent_view: 0, ballot: ballot.digest() };
    let signature = Production::sign(&founder.key, &vote.digest(&Bench::of(&founder.roster, 0).unwrap(), 0));
    let certificate =
        Certificate { ballot, view: 1, parent_view: 0, signatures: vec![(0, signature.into())] };
    let bytes = &encode(&(tip, base.cut(), Some(certificate)));
    let piece =
        Note::Piece { first: next, next, form: Form::Start, total: bytes.len() as u32, offset: 0, bytes };
    [piece, Note::End { next, will_feed }].map(|it| it.encode().into()).into()
}
