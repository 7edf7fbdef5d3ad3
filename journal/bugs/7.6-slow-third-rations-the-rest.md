# 7.6: When just a third of the members are slow, the others refuse orders

Found by the core tester, a model. Its grade is Promise, and it is open.

## The promise

docs/overload.md says that if up to a third of the members are slow, they fall behind alone, nobody is refused, and nobody else waits.

## How it shows

Two of six nodes take 60 ms for each read of their socket. A healthy node that is offered 500 orders a second then refuses over half of them as
`overloaded`. With a seventh member it refuses none.

`tests/open_bugs/core_finds/slow-third-rations-the-rest.py` shows it.

## The cause

`Throttle::handle_ration` in crates/proto/src/publish/throttle.rs obeys more than a third of the witnesses, and the publisher is not one of those. So
a third of the members are enough in every small venue whose size is a multiple of three. In a large venue the witnesses are a draw: by calculation, a
slow third of 4,000 members holds over a third of the 128 witnesses of half of all publishers. The code does what rule 4 of that page says, and it is
the page's table that claims more. Such witnesses are also too many for a quorum to do without.

## Why it is still open

Counting the publisher among those who must agree would end the refusals in a venue of six, and was rejected on paper. Confirmation there needs four of five witnesses, and so one of the two slow ones.
With no ration they fall behind without bound, confirmations wait for them, and the publisher refuses every order once 262,144 are unconfirmed. A true fix needs a quorum that can do without a third of the
members, and the publisher cannot count towards one, since it is its disk that the quorum insures. docs/overload.md now states the limit.
