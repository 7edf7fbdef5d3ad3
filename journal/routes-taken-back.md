# The changes to how routes are credited were taken back

Commits c7d7007e and 53d4cd37 held fixes and traces for 31.4, 37.1, 61.2, 68.4, 71.2, 76.9 and 83.22, and arguments for several more. They were joined after only 14 tests of attacks had run. The whole set then had four failures, and in one a site was credited 73 ms too much after a start. 0fc1319b reverts them, with their journal files.

With each part switched off in turn, the fix of 83.22 failed three of those tests, for a reason that is not known. The fourth, `mute_routers_do_not_pay`, showed 251 us against 250, and passed once two mends of 61.2 were off too. The rest can come back once it has passed every test of attacks.

## The uplink's changes too

Commits 7e951ab9, f8014a7b, c528d1b0, 992ef20c, 0877e7c8 and 4d20b545 held fixes for bursts and drops in a shared uplink, and for 5.2, 31.9, 39.3 and 83.2, with their journal files. Without the changes above, they fail `prompt_last_hops_on_the_internet_are_found`. It had passed once at -926 us, against a limit of -1,000.
I guessed that it needed the survey's fix of 76.9, but it failed with that too. The cause is not traced, so they are reverted as well.
