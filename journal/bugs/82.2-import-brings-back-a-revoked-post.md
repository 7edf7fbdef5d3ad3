# 82.2: `posts import` brings back a revoked post

A tester, a model, found this in release 0.4.0. It is fixed.

- **Promise.** posts.md says that `posts revoke` ends a post's right, and that the fleet file "can grow with the fleet".
- **How it shows.** The owner revokes a post, appends another to the fleet file, and imports it. The revoked key is in `posts.toml` again, and the command does not name it. Whoever hosts a post can read its owner's orders early.
- **Cause.** `revoke_post` kept no record of the key, and `import` added every post that the file lacked.
- **Script.** It showed it in 3 of 3 runs, and its control passed in 3 of 3. It checks the file, and runs no post.
- **Fix.** The posts file lists revoked keys, and an import leaves them out and says so. `posts add` still takes one back, since that names it on purpose.
- **Test.** `a_revoked_post_stays_out_when_the_file_has_grown` in `tests/operate/fleet_file.rs` replaces the script. It fails without the fix.
