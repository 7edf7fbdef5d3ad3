# 4.12 Posts stayed silent or did not restart, and a long chain took long to read

**Found by** a reviewer and two testers, all models.

**How it showed.** A post stayed silent after its owner's change of key. A shared post did not start once one owner had left. With 4,000 members and 2,000 rosters, a restart
took 18 s on release 0.2.0, and 55 s on 0.3.0 on a busy machine.

**Cause.** A post needed every owner to be a member. Reading a chain copied and checked the whole roster for each amendment.

**Fix.** Release 0.3.0 had mended the change of key. A post now starts with the owners that remain, and names the others. In a venue that nobody has left, an unknown
owner is still an error, since it must be a slip.

`Chain::extend` checks each amendment's signatures and changes, but builds only the last roster. If anything fails, it goes back and takes them one by one, so that the
error names the right roster. The same restart now takes 1.9 s (one run). A roster that the signers signed, that was invalid as a whole, and that a later one mended
would now pass in a file. No command can make such a chain.

**Tests.** `a_shared_post_starts_after_one_of_its_owners_has_left` in `tests/operate/posts.rs`, and `many_rosters_taken_at_once_give_what_they_give_one_by_one` in the roster crate.
