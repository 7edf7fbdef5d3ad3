# 189.2: A revocation waits with no word while `venue requests` probes

A model found it on release 0.5.0. While `venue requests` probed 200 silent subnets, `venue revoke` in the same directory printed nothing for 42 s, and the key had an order confirmed.

**The cause.** `requests` and `posts` took the directory's lock before they probed, both when they proposed and when an only signer enacted. They also printed a proposal under the lock, so a pager could hold it.

**The fix.** An attempt that needs probes ends and releases the lock. The command probes, and then tries again on the files as they now are. It probes again only if the sites' facts have changed meanwhile. Any command that waits for the lock says so.

**The tests** are `a_revocation_is_enacted_while_an_admission_probes` and `a_command_that_waits_for_another_says_so`, in tests/operate/urgent.rs.
