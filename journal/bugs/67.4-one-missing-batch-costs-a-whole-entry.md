# 67.4: One missing batch keeps a member behind the tape for many seconds

The lab on twelve machines showed it at 891fc32b: at 20,000 orders/s under `host-only`, 25 of 225 members stayed behind for 6 to 47 s at a stretch. Its grade is Stall. We found this cause by reading, and it is fixed.

**Cause.** A member whose stream lacks a batch for 100 ms fetches the whole entry, and threw its brief away. After a slow spell one entry holds up to 40 blocks, or 9 MB, and it came at 75 KB for each round trip. The stream had repaired that batch long before.

**Fix.** It keeps the brief, and tries it again every 100 ms. It also asks for up to 16 windows of that entry in each round trip.
To fetch only the missing batch would cost less, but a member that holds another version of a batch cannot tell which one differs.

**Tests.** The last two in `crates/replica/tests/replicas/main.rs`.
