#!/usr/bin/env python3
"""Bug 188.4: renewing a site's facts must not silently drop the two that hold its credit down.

The signers have listed a slow hop and a second anchor, which caps the first. The provider's statement has
only its own facts, as before. With CONTROL=1 the signers renew them with `vouch --checked` instead.

Not in CI: it has not had its 20 runs.
"""

import datetime
from pathlib import Path

from rig import CONTROL, ec, end, found, need, say

SITE, TODAY = "127.0.1.0/24", datetime.datetime.now(datetime.UTC).date()
THEIRS = "--gateway", "127.0.1.254", "--last-link-us", 2000, "--anchor", "127.9.0.2=5000"
OURS = "--slow-hop-us", 3000, "--anchor", "127.9.0.1=100"


def lacking(file):
    ec("venue", "export", "--editable", file)
    return [it for it in ("slow_hop_us = 3000", "127.9.0.1") if it not in Path(file).read_text()]


found(4), ec("venue", "found"), ec("venue", "provider", ec("keygen", "provider.key"), "127.0.0.0/16")
ec("venue", "vouch", SITE, *THEIRS, *OURS, "--checked", TODAY - datetime.timedelta(170))
need(not lacking("before.toml"), "the signers' facts")
Path("sites.toml").write_text(
    f'[[site]]\nprefix = "{SITE}"\ngateway = "127.0.1.254"\nlast_link_us = 2000\n'
    'anchors = [{ address = "127.9.0.2", length_us = 5000 }]\n'
)
ec("provider", "sign", "sites.toml")
say(ec("venue", *(("vouch", SITE, "--checked", TODAY) if CONTROL else ("requests", "sites.statement"))))
end(lost := lacking("after.toml"), f"the roster has lost {lost}")
