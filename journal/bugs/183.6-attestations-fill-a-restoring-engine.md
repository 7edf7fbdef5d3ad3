# 183.6: Any member decided how much memory `snapshot restore` took

A model found it by playing a colluding member against 0.5.0, on real daemons. A million attestations from a member that was no clerk raised the command's peak from 17 to 320 MiB.

The search kept every member's attestations, in Rust and in Python, though only the clerks' count.

It now keeps each clerk's 1,024 with the highest blocks. Rust keeps 16 of any other member, for `snapshot list`, and Python keeps none. So a member displaces only its own.

`a_members_attestations_displace_only_its_own` tests that, in both libraries.
