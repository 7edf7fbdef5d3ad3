//! A short message gives its reader just what was signed, whatever that reader holds.

use super::*;

struct Dice(u64);

impl Dice {
    fn below(&mut self, limit: u64) -> u64 {
        self.0 = u64::from_le_bytes(*blake3::hash(&self.0.to_le_bytes()).as_bytes().first_chunk().unwrap());
        self.0 % limit
    }
}

fn index_of<'a>(batches: impl IntoIterator<Item = &'a Batch>) -> RowIndex {
    let mut index = RowIndex::default();
    for batch in batches {
        index.add(row(batch), batch.header().instant, at(0));
    }
    index
}

/// Up to three batches of each of 60 publishers, in and before the slot.
fn flow(dice: &mut Dice) -> Vec<Batch> {
    let chain = |publisher| {
        let opening = first(publisher, dice.below(40) as i64 - 20);
        let later = |it: &Batch| Some(after(it, 30, "buy"));
        Vec::from_iter(std::iter::successors(Some(opening), later).take(dice.below(4) as usize))
    };
    (0..60).flat_map(chain).collect()
}

/// A report and a proposal, from seven clerks that each have most of the batches on time and a few late.
fn messages(batches: &[Batch], index: &RowIndex, dice: &mut Dice) -> [(Whole, (Short, Meaning)); 2] {
    let mut tape = Tape::new(7);
    let reports = Vec::from_iter((0..7).map(|seat| {
        tape.stance.hold_us = dice.below(2) as u32;
        let share = [1, 9][usize::from(seat > 1)];
        let [on_time, late] =
            [share, 2].map(|it| Vec::from_iter(batches.iter().filter(|_| dice.below(10) < it)));
        tape.report(seat, &on_time, &late)
    }));
    let bundle = Bundle::of(&Vec::from_iter(reports.iter().enumerate()));
    let proposal = tape.propose(bundle, &Held::of(batches)).unwrap();
    let short = Short::of_proposal(&proposal, tape.ledger.cut(), index, dice.below(u64::MAX)).unwrap();
    let report = (
        Whole::Report(reports[6].clone()),
        Short::of_report(&reports[6], &reports[6].sighting.late, index, dice.below(u64::MAX)),
    );
    [report, (Whole::Proposal(proposal), short)]
}

fn guess(short: &Short, index: &RowIndex) -> Guess {
    let mut guess = Guess::new(decode(&encode(short)).unwrap(), MOST_REPORTED_ROWS).unwrap();
    guess.fill(index);
    guess
}

#[test]
fn a_reader_that_lacks_batches_or_has_other_versions_is_sent_only_those_publishers_rows() {
    for seed in 0..20 {
        let dice = &mut Dice(seed);
        let batches = flow(dice);
        let mut index = index_of(&batches);
        let forks = [7, 8].map(|publisher| sign(publisher, Place::default(), 100, 1, "sell"));
        let reader = index_of(batches.iter().filter(|it| it.header().publisher.0 > 8).chain(&forks));
        for (whole, (short, meaning)) in messages(&batches, &index, dice) {
            assert_eq!(guess(&short, &index).whole().as_ref(), Some(&whole));
            let mut guess = guess(&short, &reader);
            assert_ne!(guess.whole().as_ref(), Some(&whole));
            let answer = meaning.answer(&guess.doubt(dice.below(u64::MAX)), &mut index);
            assert!(answer.iter().all(|it| it.1.publisher.0 <= 8));
            guess.correct(&answer);
            assert_eq!(guess.whole(), Some(whole));
        }
    }
}

/// 208.2.
#[test]
fn a_late_stretch_of_a_chain_takes_under_four_bytes_a_batch_and_is_fetched_by_its_last() {
    let chain = Vec::from_iter(
        std::iter::successors(Some(first(3, -5000)), |it| Some(after(it, 3, "buy"))).take(1000),
    );
    let (tape, mut index) = (Tape::new(4), index_of(&chain));
    let proposal = tape.propose(tape.unanimous(&[], &[&chain[799]]), &Held::of(&chain)).unwrap();
    assert_eq!(proposal.blocks().map(|it| it.entries.len()).sum::<usize>(), 800);
    let (short, meaning) = Short::of_proposal(&proposal, tape.ledger.cut(), &index, 1).unwrap();
    assert!(encode(&short).len() < 4 * 800, "{} bytes", encode(&short).len());
    let whole = Some(Whole::Proposal(proposal));
    assert_eq!(guess(&short, &index).whole(), whole);
    for (held, wanted) in [(0..700, 799), (300..1000, 300)] {
        let [mut fetching, mut doubting] = [(); 2].map(|()| guess(&short, &index_of(&chain[held.clone()])));
        assert_eq!(
            (fetching.lacking().len(), Vec::from_iter(fetching.lacking_runs())),
            (0, vec![row(&chain[wanted])])
        );
        fetching.fill(&index);
        doubting.correct(&meaning.answer(&doubting.doubt(2), &mut index));
        assert_eq!([fetching.whole(), doubting.whole()], [whole.clone(), whole.clone()]);
    }
}

#[test]
fn a_publisher_that_has_been_misread_once_is_not_misread_again() {
    let (real, fork) = (first(3, 5), sign(3, Place::default(), 99, 1, "sell"));
    let (mut index, reader) = (index_of([&real]), index_of([&real, &fork]));
    let report = Tape::new(4).report(0, &[&real], &[]);
    let is_right = [1, 2].map(|salt| {
        let (short, meaning) = Short::of_report(&report, &[], &index, salt);
        let guess = guess(&short, &reader);
        meaning.answer(&guess.doubt(salt), &mut index);
        guess.whole() == Some(Whole::Report(report.clone()))
    });
    assert_eq!(is_right, [false, true]);
}

#[test]
fn a_mangled_message_never_passes_for_another_proposal() {
    let dice = &mut Dice(1);
    let batches = flow(dice);
    let index = index_of(&batches);
    for (whole, (short, _)) in messages(&batches, &index, dice) {
        for _ in 0..2000 {
            let mut bytes = encode(&short);
            let at = dice.below(bytes.len() as u64) as usize;
            bytes[at] = dice.below(256) as u8;
            let Some(mut guess) = decode(&bytes).and_then(|it| Guess::new(it, MOST_REPORTED_ROWS)) else {
                continue;
            };
            guess.fill(&index);
            guess.first_namers(&[0, 3, 6]);
            if let (Some(Whole::Proposal(read)), Whole::Proposal(real)) = (guess.whole(), &whole) {
                assert!(read.blocks().eq(real.blocks()));
            }
        }
    }
}
