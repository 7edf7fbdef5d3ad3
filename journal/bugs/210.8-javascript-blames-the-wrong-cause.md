# 210.8: JavaScript blames the wrong cause for a failed connection

A tester, a model, found it on real daemons of 8faa7a69. An untrusted certificate, 9 KB of cookies and a token with all its connections were each reported as a node that is down or refuses the page's origin.

**Cause.** The standard WebSocket hides why it failed, and the library had one sentence for every case.

**Fix.** In Node, the diagnostics channel of [187.5](187.5-javascript-never-exits-beside-a-frozen-node.md) gives the real error or the HTTP status. An untrusted certificate is final, as in the other libraries. In a browser, a failed first connection is followed by one request for `/health`, with no credentials. A page cannot read the answer, but learns whether one came. So it says either that the node runs and refuses the page, or that it cannot be reached, each with the few causes that a browser does not tell apart.

**Tests.** `test_a_failure_to_connect_names_its_cause` has five causes for every client, and `test_a_page_is_told_why_it_cannot_connect` has three.
