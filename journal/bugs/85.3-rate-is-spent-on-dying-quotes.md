# 85.3: `publish --rate --expires-in` spent its rate on quotes that were about to expire

A tester, a model, found it on real daemons while trying to break the fix of 81.14. It is fixed.

**How it showed.** A producer wrote about 500 quotes a second, of which 20 could go. Few of those counted.

**Cause.** The command sent the oldest line that had any time left, which was less than the venue's hold.

**Fix.** A line waits for the rate for at most a quarter of its expiry, and otherwise ends as not sent.

**Test.** `test_the_rate_is_not_spent_on_quotes_that_have_waited_long` in `clients/python/tests/test_quotes.py`.
