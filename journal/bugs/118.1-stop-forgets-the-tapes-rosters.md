# 118.1: a node that stops just after a handover does not keep the tape's rosters

**Found by** CI. `mending_a_split_at_the_wrong_node_keeps_the_roster_whose_clerks_have_made_blocks` in tests/operate/rosters.rs failed there once, and once in twelve runs on a busy machine.

**How it showed.** A node was stopped as soon as it had shown the new clerks' first block. With its other rosters removed, `validate` then passed a venue file under which its tape could not go on.

**Cause, by reading.** The tape's thread told the main thread of its tip only every 50 ms, and the main thread saved for the last time before the tape's thread had ended. My first guess was a test that waited for the wrong thing, but the test was right.

**Fix.** The tip is noted in the turn that moves it, and the last save comes after the other threads have ended. After a kill, the next start saves them.

## State
It is fixed.
