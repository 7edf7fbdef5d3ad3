# 184.9: With two endpoints, JavaScript clients wait in silence once their token is withdrawn

A model that tested the libraries of 8faa7a69 found it.

**How it showed.** A standby, a subscriber and a reader of the tape were all still waiting 20 s after their token had been removed at both nodes. This was 60.6 again.

**Cause.** A browser hides why an upgrade was refused, so a wrong token looked like a node that is down.

**Fix.** A node accepts an upgrade that offers the protocol `evencast`, says `unauthorized` or `forbidden`, and closes it. It takes no stream, and reads no request. The library now always offers that protocol. A page from an origin that is not allowed is still refused.

**Test.** `test_a_page_gets_in_only_from_an_origin_that_the_config_names_and_with_a_token` and the two tests of refusals, in `clients/python/tests/test_javascript.py`.
