# 2.15 A witness's clock, wrong once, blocked a later start

**Found by** the tester of the core, a model.

**How it showed.** One witness's clock was a day fast during one restart of a publisher. Long after it had been put right, that publisher could not start while another witness was down.

**Cause.** The witness promised the number that its own clock gave, and kept that promise.

**Fix.** It was mended earlier. A witness promises only what the publisher proposes. Its clock is a guess that binds nobody, and counts only if most witnesses' clocks agree. The case that first showed it passes.

**Tests.** `a_minority_of_fast_clocks_neither_raises_a_publishers_numbers_nor_holds_it_up` in `crates/proto/tests/venue/restarts.rs`.
