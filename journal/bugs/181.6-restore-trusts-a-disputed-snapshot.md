# 181.6: `restore` trusts a snapshot that half of the clerks dispute

A tester, a model, found it on real daemons.

**How it showed.** Two of four clerks attested one state, and 7 s later the other two attested another. `restore` gave the second.

**Cause.** It decided after each stretch of its search, and the first is 128 blocks.

**Fix.** No attestation is trusted until the search has come back to its block, since every rival lies after that.

**Test.** That of 181.5.
