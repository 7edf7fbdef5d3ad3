# 101.1: answers pass every order of a borrower whose clock is behind

**Found by** a tester, a model, on real daemons and Linux routers at 311b138f.

**The promise.** A poor clock "makes peers late, and not early" (docs/posts.md). A node whose clock the clerks prove wrong goes by theirs, so that no answer passes its orders (docs/how-it-works.md). It says `fair` only while it has no reason for doubt.

**How it shows.** A borrower's clock falls 90 ms behind, and its chrony reports that truly. An honest member's answers were ahead of all 298 of its orders on the tape. None had a `late` mark, and the borrower said `fair` throughout. With a right clock none of 299 was passed, and nor was any at 60 ms behind, which is less than that venue's hold.

A step back that no time source has yet reported does the same. After one of 150 ms, the peers read each order 150 ms before its time on the tape, and as long before the borrower's own subscribers. Lenders with no posts, which should only stand by, are enough, because of [101.2](101.2-corrected-clock-passes-for-a-queue.md).

In release 971e8a31 no answer passed in either case. There the borrower's own subscribers read 67 to 102 ms before its peers after the step, also under `fair`.

**Cause, by reading.** `Borrower::send_shares` names the tick by the host's clock, through `Core::by_host`, while the batch's header goes by the venue's time. The lenders' clocks are right, so they send early by the whole difference. A borrower allows only for a clock that is ahead, and the fix of [95.5](95.5-owners-step-back.md) covers only its own posts. Its verdict asks whether its clock is tight only if it has posts.

**Script.** Commit 8d7e447d has it, as tests/open_bugs/fairness_finds/answers-pass-a-borrower-with-a-slow-clock.py.

**Fix.** The tick is named by the venue's time, as far as the host's clock may be behind. That is chrony's bound, and any step back that the node or most of its lenders have seen. The venue's time alone would not do, since it can lead the lenders' clocks by seconds. The borrower can still say `fair`, since its peers read together.

**Test.** `nobody_reads_before_the_signed_instant_of_a_borrower_whose_clock_is_behind` in crates/proto/tests/venue/audits.rs. It fails without the fix.

## State
It is fixed. In one run of the script, answers passed none of 298 orders.
