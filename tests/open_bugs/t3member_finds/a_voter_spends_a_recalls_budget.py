#!/usr/bin/env python3
"""Bug 203.2: one member must not keep a node from learning the rosters that it has missed.

Not in CI: it has not had its 20 runs.

Node 5 is away while nodes 1 to 4 move to new addresses, so it needs letters to find them. It polls every
member, and so shows each the token of its recall. Member 6 is nearer than the others, and answers each
question with junk letters that repeat the token. CONTROL=1 sends as many with another token.
"""

import os
import socket
import threading
import time

from rig import CONTROL, confirm, delay_links, ec, end, found, need, ready, say, sh, start, status, stop

OTHERS, ASK = (1, 2, 3, 4), 3
asked, sent = {}, 0


def send_junk(token, count):
    global sent
    junk = b"\4\x43" + os.urandom(32) + (bytes(8) if CONTROL else token) + bytes(86)
    for _ in range(20):
        sent += sum(bool(direct.sendto(junk, ("127.0.1.5", 7400))) for _ in range(count // 20))
        time.sleep(0.005)


def answer_with_junk():
    while True:
        letter, sender = member.recvfrom(2000)
        if is_sending and letter[:2] == b"\4\x43" and letter[42] == ASK and sender[0] == "127.0.1.5":
            token = letter[34:42]
            asked[token] = asked.get(token, 0) + 1
            # A round admits by lot if the one before was crowded, so each burst is larger.
            count = int(400 * 2 ** (asked[token] - 1))
            threading.Thread(target=send_junk, args=(token, count), daemon=True).start()


delay_links(lambda a, b: 0.001 if 6 in (a, b) else 0.1)
sh("ip rule add pref 5 ipproto udp sport 9000 lookup local")
found(6), ec("venue", "clerks", *[f"n{n}" for n in OTHERS]), ec("venue", "found")
sh("cp venue.toml own.toml && sed -i s/venue.toml/own.toml/ 5.toml")
start(*OTHERS, 5, 6), need(ready(*OTHERS, 5, limit=90) and confirm(5), "a first order"), stop(5, 6, *OTHERS)
for n in OTHERS:
    ec("venue", "move", f"n{n}", f"127.0.1.{n + 10}:7400")
start(*OTHERS), need(ready(*OTHERS, limit=60) and confirm(1), "an order after the moves")
member, direct = (socket.socket(socket.AF_INET, socket.SOCK_DGRAM) for _ in range(2))
member.bind(("127.0.1.6", 7400)), direct.bind(("127.0.1.6", 9000))
is_sending = True
threading.Thread(target=answer_with_junk, daemon=True).start()
start(5)
began, is_back, health = time.time(), ready(5, limit=60), status(5)["health"]
took = time.time() - began
say(
    f"after {took:.1f} s, {len(asked)} polls and {sent} junk letters, node 5's refusal is {health['refusal']}"
)
if not is_back:
    is_sending, began = False, time.time()
    need(ready(5, limit=30), "a return once the junk has ended")
    say(f"it was back {time.time() - began:.1f} s after the junk ended")
end(took > 30, f"node 5 was kept out for {took:.0f} s")
