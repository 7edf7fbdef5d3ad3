#!/usr/bin/env python3
"""Bug 9.25: a second change of rule takes back the first, in one proposal.

Each rule is changed as the manual says: export, edit and `propose from`. CONTROL=1 makes the second edit in
the first file.
"""

from rig import CONTROL, end, found, sh

found(3)
for file, rule in (("a", "max_delay_ms = 100"), ("a" if CONTROL else "b", "max_orders_per_s = 1000")):
    sh(f"test -e {file}.toml || $E venue export --editable {file}.toml")
    sh(f"sed -i 's/^{rule.split()[0]} .*/{rule}/' {file}.toml")
    if sh(f"$E venue propose from {file}.toml", check=False).returncode:
        end(file == "b", f"{file}.toml is refused")
sh("$E venue sign && $E venue submit")
rules = sh("$E venue list | grep ^rules").stdout
end("max_delay_ms = 100" in rules and "max_orders_per_s = 1000 " in rules, rules)
