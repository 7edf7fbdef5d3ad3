#!/usr/bin/env python3
"""Bug 213.1: one member's questions must not keep a node on a slow link from confirming orders.

Not in CI: it needs a second build, with false-member.patch, which the variable FALSE names, and
the packages blake3 and cryptography.

The nodes have links of 100 Mbit/s. The false member asks node 5 for a window of patches, and one of whole
entries, 600 times a second. CONTROL=1 makes all those questions the same, so that the answers are repeats.
"""

import rig
from asking import ask_batches, ask_whole, judge


def admit_on_a_slow_link(n, admit=rig.admit):
    admit(n)
    with open(f"{n}.toml", "a") as file:
        file.write("[sender]\nlink_mbit_s = 100\n")


def questions(number, first):
    number = 0 if rig.CONTROL else number
    return ask_batches(number, first, 0, 40) + ask_whole(first + number % 10, number // 10 % 5000)


rig.admit = admit_on_a_slow_link
judge(questions, 600)
