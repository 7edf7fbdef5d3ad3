# 7.6: When just a third of the members are slow, the others refuse orders

Found by the core tester, a model. Its grade is Promise.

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

## In large venues

A publisher now obeys its assessors only if they are over a third of all members, or over half of the assessors. Up to 72 members, a slow third can never be so many. Among 4,000 it would have to be 65 of 128 where 43 are expected, which is four standard deviations. The worst size is 193, where by calculation about one publisher in 500 can still be rationed.

**Cost.** In a large venue, slow members that are between a third and a half may now fall behind alone. If they hold up the tape, over a third of the clerks still set a ration.

`a_slow_third_of_a_large_venue_rations_no_publisher_and_two_thirds_ration_all` in `crates/proto/src/publish/throttle.rs` uses the real draws of 60, 150 and 600 members. Under the old rule, 21 of the 60 were rationed.

## State

It is fixed, but for that chance, which no draw can be rid of.

Slow clerks that a quorum needs still slow the tape, as dead ones would stop it. No rule can make a block without its quorum. [The door](../bounds.md#the-door) then refuses orders, so the backlog is bounded.
