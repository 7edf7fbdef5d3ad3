# 79.3: One endpoint answers for all

Three testers, all models, found it at 971e8a31 on real daemons. It is fixed.

**How it shows.** A reader that lists a node and an archive ends with `too_old`, if the archive is far or is restarting. `evencast batch`, `tape --proof` and `fetch_batch` fail while the first endpoint is down.

**Cause.** A reader counted answers, so it counted one node twice. Any other final answer ended it at once. Proofs were asked of the first endpoint alone.

**Fix.** Both libraries have [one rule for each endpoint](../choosing-an-endpoint.md), and a final error takes a final answer from each. Proofs are asked of each endpoint in turn.

**Cost.** A reader waits for as long as an endpoint that may have its block is down. Once a second it is told what the others say.

**Test.** The last three tests in `clients/python/tests/test_endpoints.py`.
