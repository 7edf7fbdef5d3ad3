# 110.3: A restart brings back a lead that the clerk had dropped

A tester, a model, found this on real daemons at e639d2bf, in a random series that tested the fix of [98.3](98.3-two-clerks-that-are-fast-in-turn-set-the-time.md).

- **Promise.** The venue's time is what most clerks' clocks say.
- **How it shows.** One clerk of two starts with a clock that is a day fast, which is set right after 2 s. The venue's time stays right. That clerk restarts 6 s later, as the other's clock becomes an hour fast for 6 s. The two clocks are never wrong together, but orders are afterwards dated 3,600 s ahead.
- **Cause.** `clock_file::keep` saves every 10 s, or at once if the offset has moved. A clerk that drops its lead has the same offset as before the step, so its file kept the fast reading 8 s later. By the code, `VenueTime::resume` then takes the step for one that came during the stop, and starts with a day's lead.
- **Script.** `tests/open_bugs/time_finds/restart-brings-a-dropped-lead-back.py` showed it in 3 of 3 runs. Its control restarts 16 s after the step, and passed in 2 of 2. Release 0.4.0 passed in one run. A build from before the fix of 98.3 failed one run of a similar case.

## State

The file is now saved as soon as the wall clock has stepped, which by the code shortens the window from 10 s to about 0.2 s. `a_step_of_the_wall_clock_is_saved_at_once_though_the_offset_stays` in `crates/node` holds that. The script then passed three runs of three, while the earlier build failed beside them, so it is deleted.

A clerk that stopped within that window, or whose clock was set right while it was stopped, still started with the lead. So a node now saves no later time than another clerk's answer allows, and saves nothing while it hears no other clerk. The last file then still measures the stop. A lone clerk saves its own time.
It saves the other's lower bound, since the upper one would begin a lead as long as the route there.

`nor_does_it_if_it_restarts_before_it_has_saved_the_step` in `crates/replica` was the expected failure. It now saves what the node saves, and passes, as does the test after it. It is fixed.
