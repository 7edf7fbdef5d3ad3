# 60.8: A retry with no expiry says `confirmed` of an order that expired

A tester, a model, found it at e6427c91 on real daemons, working from the manual. It is **a wrong answer**: the trader believes in a quote that no engine has.

**How it shows.** On loopback, where the hold is 12 ms:

```bash
evencast publish --id 7a --expires-in 0.011 quote   # void on the tape
evencast publish --retry 7a quote                   # confirmed, and exits with 0
```

The manual warns of it, but the command's own example of a retry is this one. The node has the first attempt's expiry in its log.

**Fixed.** The node now reads the first attempt's conditions in its log before it confirms any retry.
