#!/usr/bin/env python3
"""Bug 193.7: renewing a site's facts must keep its inlet, in a venue that has long been on wire 5.

The venue has switched at a block, as every upgraded one has. A statement of a later day repeats a site's
listed facts, and `venue requests` takes it with no node beside it. With CONTROL=1 the venue began on wire
5.

Not in CI: it has not had its 20 runs.
"""

import datetime
import time
from pathlib import Path

from rig import CONTROL, confirm, ec, end, found, need, ready, say, start, status, until

ALL, SITE, INLET = range(1, 5), "127.0.9.0/24", "127.9.0.3"
FACTS = "--gateway", "127.0.9.254", "--last-link-us", 2000, "--anchor", "127.9.0.2=5000", "--inlet", INLET
EARLIER, BESIDE = datetime.datetime.now(datetime.UTC).date() - datetime.timedelta(170), ("--config", "1.toml")


def has_inlet(file):
    ec("venue", "export", "--editable", file)
    return INLET in Path(file).read_text()


found(4), ec("venue", "found"), start(*ALL), need(ready(*ALL, limit=90) and confirm(1), "a first order")
for switch in [] if CONTROL else ([4], [5, "--at-block", status(1)["tape"]["next"] + 100]):
    ec("venue", "wire", *switch, *BESIDE), time.sleep(2)
need(until(lambda: confirm(1) and status(1)["wire"] == 5, 60), "the switch")
ec("venue", "provider", ec("keygen", "provider.key"), "127.0.0.0/16", *BESIDE)
ec("venue", "vouch", SITE, *FACTS, "--checked", EARLIER, *BESIDE), need(has_inlet("before.toml"), "an inlet")
Path("sites.toml").write_text(
    f'[[site]]\nprefix = "{SITE}"\ngateway = "127.0.9.254"\nlast_link_us = 2000\ninlets = ["{INLET}"]\n'
    'anchors = [{ address = "127.9.0.2", length_us = 5000 }]\n'
)
ec("provider", "sign", "sites.toml"), say(ec("venue", "requests", "sites.statement"))
end(not has_inlet("after.toml"), "the roster must still list the inlet")
