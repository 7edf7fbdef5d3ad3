# 209.9: With 255 tokens, an idle node gives nobody a second connection

A tester, a model, found it in 0.5.0.

**How it showed.** With 260 tokens, neither a token nor the credential could both read and publish.

**Cause.** The node kept at least one of its 256 places for each token, though the kept places were meant to be half at most.

**The fix.** They are half at most. Where there are over 128 tokens, those that connect first have them.

**The test** is `however_many_tokens_there_are_they_keep_only_half_of_the_connections`.
