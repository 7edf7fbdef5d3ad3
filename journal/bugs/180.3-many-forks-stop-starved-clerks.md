# 180.3: Many forks at once stop clerks that are short of a core

A tester, a model, reproduced this part of [160.3](160.3-the-tape-stops-when-many-are-barred.md) at 8faa7a69, with 31 real clerks beside 1,000 simulated nodes.

**How it showed.** When 150 members forked at once, and each clerk had a third of a core, the simulated tape fell 13 to 20 s behind and the lag was still rising. With no forks, or with half a core, it stayed within 1.4 s.

**Cause.** Three faults fed each other.

- A fork cost several round trips for each proposal. A clerk asked those that had named the rival, and waited for rows on branches that lose.
- A clerk sent at most 100 notes in a turn, however long the turn was. A starved leader so sent about 1 MB/s to all the others together.
- From a lag of about 3 s, no new leader could begin. It read the reports one clerk after another, so it had no quorum for its first slot when its view ended, and the work made it decline to lead.

**Fix.** A clerk asks those that named the very batch, and waits only for the first that it is sure to need. A long turn gets the notes of all its steps, and a thread of their own spreads them at the link's pace. A leader reads the oldest slot first, and only as far as it can soon use. [badly-served-batches](../badly-served-batches.md) has the figures, and what was left out.

**Tests.** `many_forks_at_once_do_not_stop_a_tape_whose_leaders_take_long_turns` lagged by 6.2 s without the fix. `a_clerk_whose_turns_are_long_sends_as_much_as_one_whose_turns_are_short` sent 720 notes of 12,000.
