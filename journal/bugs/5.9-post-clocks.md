# 5.9: a post's clock is believed when it is wrong

**Found by** testers, all models, on real daemons at 44c44f3, and in the project's own records.

A post believed an SNTP client's bound of zero, and the clock of a machine that had been moved. It stood down under chrony's default polling, though that clock was good.
0.3.0 had already mended these, and all three scripts pass on it. A post now takes its bound from chrony, and sends late by that bound instead of standing down.
The tests are `post_clocks` in crates/proto/tests/venue and in tests/operate.

## What is left
No fix was tried for these, and they were not measured again. A steady offset that the time source does not report moves a post's peers by that much, unseen. A leg that shortens is early until the post next times it.
Lies and queues still pay through posts, as [the posts' limits](../../docs/posts.md) say.
