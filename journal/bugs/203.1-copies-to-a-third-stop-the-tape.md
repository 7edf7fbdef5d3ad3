# 203.1: A member's copies to a third of the clerks stop the tape (open)

A tester, a model, found it at 9908af50, on unchanged daemons beside one altered member. [180.9](180.9-offered-shares-hold-up-the-tape.md) had named it as left, if a member could outrun the repair. A member can switch the repair off instead.

**How it shows.** A member that is no clerk sends 12 MB/s of timed copies to two clerks of four, which is within the permitted 16 MB/s. For each batch it gives the other two an empty batch with the same end and a made-up parent. The tape stopped within about a second in four runs of four. In the one run that waited for its return, the member fell silent after 8 s, and the next order was confirmed 55 s later. The member is not barred, so it can do this again. Release 0.5.0 stopped too, in one run. With the same bytes and no empty batches, the longest confirmation took 0.15 s.

On loopback, 3 MB/s did no harm. With links of 75 ms, 2 MB/s raised the longest confirmation from 0.7 s to over 3 s, in one run of each.

**Cause.** The empty batches wait behind a hole. `Streams::has` (crates/proto/src/stream/mod.rs) then says that the node has a batch with that end, whatever its hash, so `take_in_proven` drops the true one as a repeat whenever repair brings it. A fork with an empty batch only counts as abandoned. The rows count, since a third name them, and the other clerks must fetch them over the clerks' links, which carry under 5 MB/s. Each view that times out makes the next proposal larger. The bound of 180.9 covers only offers.

**The first fix.** A waiting batch now shuts out only its own hash. But a member can as well give the other nodes an empty opening that attaches, so the clerks cannot rely on the repair.

**The second cause.** A clerk asked for all that it lacked at once, at one holder. The answers were cut short or overdue, so it asked two more, and each row brought its ancestors again. In a simulation the holders sent 454 MB for the 192 MB that were needed, and the tape was still stopped 22 s after the member had fallen silent.

**Its fix.** A clerk now asks by the bytes that it expects, shares them among the holders, and waits for as long as they should take. A proposal has at most 2 MB that a quorum has not named, and a link between clerks carries 9 MB/s. [badly-served-batches](../badly-served-batches.md#more-than-a-link-carries) has the figures, and says why no report is cut.

On real daemons, with that opening and 12 MB/s for 8 s, the longest confirmation went from 3.9 s, with 5 of 80 refused, to 0.7 s. The tester's own script gave 2.1 s. Each is one run on busy cores, and the builds with the fixes had the profile `dev`.

**What is open.** The tape goes at the pace at which the clerks can fetch. Two members can outrun that among four clerks, and one can where the clerks are far apart. The tape then falls behind until the links have carried all, though no order loses its place. Ending that needs a new wire.

**Tests.** `a_member_that_sends_its_whole_rate_to_a_third_of_the_clerks_does_not_hold_up_the_tape` and `more_than_the_links_carry_delays_the_tape_only_until_they_have_and_displaces_no_order`, in testbed/clerks. `two_members_that_send_their_whole_rates_to_a_third_of_the_clerks_do_not_hold_up_the_tape` is expected to fail.
