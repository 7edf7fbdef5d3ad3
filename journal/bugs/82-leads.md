# Leads in the operator's tools of 0.4.0

A tester, a model, ran eleven cases once each, on five nodes and an archive.

These held:
- A node refuses another member's data directory.
- After the rules were tightened, a new disk replayed all 3,305 earlier orders, and a new archive caught up.
- None of seven stale editable exports undid a later change.
- The manual's repair of two rosters of one number worked for the nodes in five of seven cases. One failure is 82.1.

These leads have no script:
- In the other failure, the wrong roster had removed a member. That member still refused orders as catching up 18 s after the repair.
- In five cases of five, an archive that had taken the wrong roster stopped at the next change of a clerk's key. The manual's repair names only nodes.
- `venue review` passes a `restart-tape` whose block is 100 beyond the tape's end, beside a running node. The tape then stops, and `status` offers no command. A second restart with the right values mends it.
- By the code, lenders are trusted by name, so a new member under a removed lender's name would become a lender.

A change of signers, the package, restores from a backup and variants of typed files were not tried.

## What became of them

- The review of a wrong restart is [97.2](97.2-review-passes-a-wrong-restart.md).
- The manual's repair now names archives too.
