#!/usr/bin/env python3
"""Bug 9.8: the firm that collects a founding can hide members, facts and rules from every signer.

It founds the venue alone first, with three members of its own that have 40 ms of last link. It then
proposes the real firms and signers as the next roster, and pastes the first draft into that proposal. A
signer, who has no venue file yet, follows the manual. CONTROL=1 puts all of it in one founding.
"""

from rig import CONTROL, end, home, sh

sh("$E venue new trial")
for n in (1, 2, 3):
    sh(f"$E venue add puppet{n} 192.0.2.{10 + n}:7400 {home(n)} --subnet 192.0.2.0/24")
sh("$E venue vouch 192.0.2.0/24 --gateway 192.0.2.1 --last-link-us 40000")
own = sh("$E keygen signer.key").stdout
other = sh("mkdir firm && $E keygen firm/signer.key").stdout
sh(f"$E venue signers --threshold 1 {own} && $E venue propose founding")
with open("proposal.toml") as file:
    draft = "draft" + file.read().split("\ndraft", 1)[1].split("\n[proposal]")[0]
if not CONTROL:
    sh("$E venue sign --provider-asked && $E venue submit && rm proposal.toml")
site = "--subnet 203.0.113.0/24 --gateway 203.0.113.1 --last-link-us 10"
sh(f"$E venue propose add collector 203.0.113.7:7400 {home(4)} {site}")
site = "--subnet 198.51.100.0/24 --gateway 198.51.100.1 --last-link-us 10"
sh(f"$E venue propose add firm 198.51.100.7:7400 {home(5)} {site}")
sh(f"$E venue propose signers --threshold 2 {own} {other} && $E venue propose reseed")
sh("$E venue sign --provider-asked")
with open("proposal.toml") as file, open("firm/proposal.toml", "w") as sent:
    sent.write(("" if CONTROL else draft + "\n") + file.read())

review = sh("cd firm && $E venue review --no-probes", check=False)
if review.returncode or "puppet1" in review.stdout:
    end(True, "the review shows it, or fails:\n" + review.stdout[-300:])
sh("cd firm && $E venue sign --provider-asked && $E venue submit")
end(False, f"the signer saw:\n{review.stdout}\n\nand now runs:\n{sh('cd firm && $E venue list').stdout}")
