# 2.18 Catching up took over 10 s

**Found by** the stress, core and hosts testers, all models. It is open for larger orders. The times here are from crowded cores.

| After 30 s away at 20,000 orders/s | Cause | State |
|---|---|---|
| A node 280 ms from its peers took 23 s | A window of 4 MiB a round trip | Mended with [2.8](2.8-never-catches-up.md). It took 9.4, 10.9 and 9.5 s with the wider window, and 8.7 s with more room to wait too |
| On a link that reorders, most datagrams were dropped as replays | A window of 128 counters | [Mended](../keeping-word.md). 200,000 orders took 3.2 s |
| With orders of 760 bytes it takes 15 to 18 s | One source at a time | Open |

## A poll ended the answer

A node that is behind asks peers for their heads every second, with a Fetch that has no end. So has the fetch for the rest of a chain, and a source took the one to replace the other.
The round then had to time out. A question about the head now replaces no answer. `a_question_about_the_head_does_not_end_the_answer_that_is_under_way` in
`crates/proto/tests/venue/admission.rs` shows it. What this gains by itself was not measured.

## What is open

The node lacks 456 MB, and 15 MB more come each second. A source gives at most a third of its core thread and half of its link, so that its own timed copies stay on time, and on a
1 Gbit/s link that is too little. The fix would be to fetch one chain from several sources at once, which was not tried.
`tests/open_bugs/core_finds/catch-up-is-too-slow-for-larger-orders.py` shows it.
