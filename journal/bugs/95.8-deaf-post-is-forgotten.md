# 95.8: news of a peer's route makes a deaf post its rival

**Found by** a developer, a model, that looked for the mistake of [92.2](92.2-restart-with-a-deaf-post.md) elsewhere. In one run on real routers with a deaf post, a member far from that post was 32 ms late, and this is the likely cause.

**Cause.** Whenever the owner changed how its posts are to time a peer, it forgot their old figures. A post that could not give a new one might then be the nearest host, so the peer lost its credit.

**Fix.** The old figure now stands for that purpose, as it does after a restart, unless the peer has a new address.

**Test.** `a_new_way_of_timing_peers_while_a_post_is_deaf_makes_no_others_late`.

## State
It is fixed.
