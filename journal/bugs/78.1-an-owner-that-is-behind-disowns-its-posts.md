# 78.1: an owner that is behind disowns its posts

**Found by** the simulated [run at full size](../signed-legs.md#at-full-size), and traced by a model. It is fixed.

**How it showed.** The head start was 556 ms at p99. Whole fleets stopped serving, borrowers lacked shares, and peers fetched by repair.

**Cause.** Colluders answered each datagram with a ration, which put three owners over 120 ms behind. The intake could not tell a pulse of the owner's own post from junk, so all pulses were one source, which had to take turns. After 350 ms with no pulse, a post is silent.

**Fix.** The intake checks a post's seal, or the tag on its handshake, and keeps what passes in a queue with its own room. That queue gets every other read. A ration from a member that is neither an assessor nor a clerk is dropped before it is queued. [The options and figures](../posts-under-load.md) are apart.

**Test.** `an_owner_that_is_seconds_behind_a_flood_in_its_posts_name_still_hears_its_posts`. A flood that overflows the kernel's socket still loses pulses, as it loses copies (2.17).
