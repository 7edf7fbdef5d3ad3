# 8.2: `publish` publishes a refused line after a later one, if the refusal is lost

The clients tester, a model, found it. Its grade is Wrong.

## The promise

docs/client-api.md says of `evencast publish`: "It never publishes a refused line after a later one."

## How it shows

A burst is over the venue's rate, so the node refuses some lines of a round and takes later ones. The connection breaks before those answers
arrive. The command sends the whole round again, the refused lines are now taken, and it exits with 0. In three runs of three, 5 to 177 of
450 lines came after a later one, so a cancel can overtake its quote. If the answers arrive before the break, every line keeps its place.

## The cause

`Ledger::handle_disconnect` in crates/client/src/publisher/ledger.rs gives up only lines whose refusal it has heard. A line that is still in
flight may have been refused too, and it is sent again though a later line of its round may have been published. The node takes each order
by itself, and a client cannot ask about an id without publishing it. Both libraries resend in the same way, but only the patient publisher
promises the order.

## The fix

The node now refuses every order that follows a refused one, by its [terms](../terms-of-an-order.md), so no later line can have been published.
`the_node_keeps_the_terms_of_each_order` in crates/api/tests/server shows it.
