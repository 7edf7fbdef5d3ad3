# 7.6: When just a third of the members are slow, the others refuse orders (open, no test in CI)

Found by the core tester, a model. Its grade is Promise. It is fixed in small venues, as the last section says.

## The promise

docs/overload.md says that if up to a third of the members are slow, they fall behind alone, nobody is refused, and nobody else waits.

## How it shows

Two of six nodes take 60 ms for each read of their socket. A healthy node that is offered 500 orders a second then refuses over half of them as
`overloaded`. With a seventh member it refuses none.

## The cause

`Throttle::handle_ration` in crates/proto/src/publish/throttle.rs obeyed more than a third of the witnesses, and the publisher is not one of those. So
a third of the members were enough in every small venue whose size is a multiple of three. In a large venue the witnesses are a draw: by calculation, a
slow third of 4,000 members holds over a third of the 128 witnesses of half of all publishers. Such witnesses are also too many for a quorum to do without.

## The fix

The publisher counts itself among the members, so two of six set no ration, for as long as its confirmations take under 2 s. Once they take longer, over a third of the witnesses are enough, as before.
Counting it always was rejected: the slow ones would fall behind without bound, and the publisher would refuse every order once 262,144 were unconfirmed.

With the case's real daemons, on crowded cores, the node refused 526 of 7,500 orders, against 4,540 before. That is one run each.

**Cost.** In such a venue confirmations can take 2 to 4 s before a ration acts.

`two_slow_members_of_six_set_a_ration_only_while_confirmations_fall_behind` in `crates/proto/src/publish/throttle.rs` shows it.

## What could not be fixed with witnesses

Confirmation in a venue of six needs four of five witnesses, and so one of the two slow ones. If those read less than is offered, the unconfirmed orders grow without bound, and a publisher that must keep them all has
to refuse some. A smaller quorum would let a confirmed order be lost with its publisher's disk.

In a large venue a publisher hears only its 128 witnesses. If 44 of them are slow, it cannot tell whether 30% or 40% of the members are, and either way it needs one of them.

A script showed what was left, with two members that read far less than is offered.

## With the tape

The rule for late confirmations now needs over a third of the clerks, so two of six never set a ration. The script's node refused 0 of 7,500 orders, against 1,080 at 891fc32b, in one run each. `two_slow_members_of_six_set_no_ration_however_late_confirmations_are` replaces the script and the older test.

**Cost.** Six clerks need five for a block, so the tape falls behind with the slow two, as it would stop if they were dead. In a large venue assessors are still a draw, so a slow third of the members can be over a third of some publishers' assessors.
