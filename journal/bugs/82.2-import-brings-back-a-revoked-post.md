# 82.2: `posts import` brings back a revoked post (open, no test in CI)

A tester, a model, found this in release 0.4.0. It is open.

- **Promise.** posts.md says that `posts revoke` ends a post's right, and that the fleet file "can grow with the fleet".
- **How it shows.** The owner revokes a post, appends another to the fleet file, and imports it. The revoked key is in `posts.toml` again, and the command does not name it. Whoever hosts a post can read its owner's orders early.
- **Cause.** `revoke_post` keeps no record of the key, and `import` adds every post that the file lacks.
- **Script.** tests/open_bugs/operator_finds/import-brings-back-a-revoked-post.py showed it in 3 of 3 runs, and its control passed in 3 of 3. It checks the file, and runs no post.
