# 21.4: Joiners never get a leaver's confirmed orders, if they were listed before it was removed

The fifth tester of the operator's tools, a model, found it. Its grade is Loss. It is a way round the fix of [7.3](7.3-joiners-never-get-a-leavers-orders.md), with signers and without.

## The promise

A confirmed order reaches every subscriber, even if its publisher leaves, and only what is past retention is missing, as a `gap`. docs/guarantees.md says that members who join after
one has left ask those who were there. It also asks that under a third of the witnesses have just joined, which seven of ten are not. But as in 7.3, the order was on every disk before they were listed, and the
loss comes after they have caught up.

## How it shows

In a venue of four, node 1 confirms an order and stops. Seven members are added, and member 1 is then removed. The seven start afterwards, as firms do some time after their admission. They say
`caught_up`, and their replays lack the order, with no `gap`. The three founders then replace their disks in turn, and the order is on no node. If member 1 is removed before the seven are added, all
ten nodes keep it.

## The cause

The core took whoever was listed when the leaver left for one that holds its orders, though it may never have run. So `elders_of` finds that the elders
are the whole venue, and gives none, and the three holders are short of the four that `Inquiry` needs. With no signers, `VenueEdit::remove` in crates/config/src/edit.rs writes the highest id in the file, even if
no node has yet been given that file. By reading, joiners whose ids were chosen by hand below `last_id` go the same way.

## The fix

With signers, a node whose witnesses mostly never knew the publisher also asks the members of earlier rosters: the last with half as many members, the last with half of that, and so on. Their closing must bear the signature
of a key that such a roster listed. To forge an order takes the stolen key, a third of some real roster, and a publisher that under a third of the witnesses know.

With no signers, nothing says which of the listed members ran, and [no rule is safe](7.3-joiners-never-get-a-leavers-orders.md#with-no-entry). The joiners then do not say `caught_up`, and their logs name the publisher, until `last_id` is corrected.

`crates/proto/tests/venue/elders.rs` shows both.

## Since rosters are always signed

Now that [every change is a signed roster](../signed-history.md), only the signed form can arise, and it is fixed. The doubt that held joiners back is gone. So if release 0.3.0 listed the joiners before the key ended, and they first run after the upgrade, they miss its orders and say `caught_up`. The upgrade steps have every member catch up first. A lower `last_id` in the founding that names the signers also mends it. In `crates/proto/tests/venue/elders.rs`, `joiners_that_an_earlier_release_listed_before_a_key_ended_get_its_orders` is expected to fail, and the test after it shows the remedy.

[A second reading](../tests-second-reading.md) found that it is worse. A new key on a new disk opens past the confirmed orders, and no `last_id` mends that. Nor does one bring a leaver's last order that a founder had missed. Three more tests there are expected to fail.

## Since the tape decides

Now that [repair goes by the tape](../history-by-the-tape.md), joiners ask no elders, and `last_id` means nothing. What is left is the upgrade itself: if members that never ran are most of the clerks, no third of them names the old heads. Two tests in `crates/proto/tests/venue/upgrades.rs` are expected to fail, and the one before them shows that naming the clerks prevents it. The other tests are now in `joiners.rs`.

## Why the upgrade's part has no safe mend

Take ten clerks, of which seven have empty logs. In one venue the other three are honest, and hold a leaver's confirmed orders. In another they collude, hold its old key, and have made those orders up.
Three of ten is within what the tape must bear, and the seven hear the same bytes in both. A model worked through these rules, and built none:

| Rule | What it gives a liar |
|---|---|
| Count a third of only those clerks that have a log | The three forge a leaver's orders |
| A clerk with an empty log repeats the highest head that it hears | One clerk does |
| A clerk that holds a head vetoes an opening that passes over it | One clerk keeps a new key from ever publishing |

Only the signers know who ran, and naming the clerks is how they say so.

## The mend: wait, and lose nothing

All three rules tried to go on. But since [50.1](50.1-empty-disks-begin-a-second-tape.md), the first block needs every clerk, so one founding clerk can already hold the venue up. A veto at that moment gives a liar nothing new.

Each clerk's greeting now says how many chains from before the tape its log holds. While under a third hold as many as the one with the most, no clerk votes, and `status` names those that do. The signers name them as the clerks, and restart the tape. Clerks that are only fetching a listed key's chain catch up by themselves.

It counts chains, and not their heads, because one clerk's stray would otherwise stop every such upgrade. It waits needlessly if the only orders that most clerks lack are past everyone's retention.

`clerks_that_have_never_run_begin_no_tape_without_the_old_orders` in `tests/operate/upgrade.rs` shows it, on ten daemons and the files of 0.3.0. It replaces the two expected failures, since the ideal tape has no greetings.
