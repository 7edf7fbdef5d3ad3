"""Many peers or clients vanish at once."""

import os
import subprocess
import sys
import time
from pathlib import Path

from rig import BINARY, Link, admit, confirm, ec, kill, need, nodes, page, ready, sh, start
from stage import draw_up, open_venue

DESK = """import sys, threading, evencast
heard = {}
def read(n, subscriber):
    for order in subscriber.orders(): heard[n] = order.data
for n in range(150):
    link = evencast.Subscriber("tls:10.0.0.1:7443", credential=open("word").read(), ca_file="api.crt")
    threading.Thread(target=read, args=(n, link), daemon=True).start()
print(flush=True)
for line in sys.stdin: print(sum(it == line.strip().encode() for it in heard.values()), flush=True)
"""


def case_cut_off_while_reaching_half_the_venue():
    """The 27 that stay include a quorum of the 31 clerks."""
    open_venue(61, clerks=range(1, 32)), kill(*range(28, 62))
    links = [Link(n) for n in range(1, 6)]
    time.sleep(20)
    assert not any(it[0] == "health" and it[4] for link in links for it in link.drain())


def total(name, *some):
    lines = [line.split() for n in some for line in page(n, "/metrics").decode().splitlines()]
    return sum(float(it[1]) for it in lines if it and it[0].startswith(f"evencast_{name}"))


def case_dead_hosts_on_the_lan_block_copies_to_the_living():
    """Linux charges the sender's socket for what waits on ARP, so forty dead hosts can fill it."""
    sh("echo 1 >/proc/sys/net/ipv6/conf/default/disable_ipv6; ip link add switch up type bridge")
    ec("venue", "new", "case")
    for n in range(1, 101):
        sh(f"ip netns add h{n} && ip link add port{n} up master switch type veth peer name eth0 netns h{n}")
        sh(f"ip -n h{n} link set eth0 addrgenmode none; ip -n h{n} addr add 10.0.0.{n}/24 dev eth0")
        sh(f"ip -n h{n} link set eth0 up && ip -n h{n} link set lo up"), admit(n, address=f"10.0.0.{n}:7400")
    ec("venue", "clerks", 1, 2, 3, 4), ec("venue", "found")
    for n in range(1, 101):
        command = ["ip", "netns", "exec", f"h{n}", "nice", "-n", "0" if n < 5 else "5", BINARY, "node"]
        nodes[n] = subprocess.Popen([*command, "--config", f"{n}.toml"], stderr=subprocess.DEVNULL)
    need(ready(1, limit=70), "a publisher that is ready"), kill(*range(51, 101))
    sh("".join(f"ip link set port{n} down; ip -n h1 neigh flush 10.0.0.{n};" for n in range(51, 101)))
    time.sleep(5)

    def counts():
        at_peers = [total(f"orders_{it}_total", *range(2, 10)) for it in ("repaired", "on_time", "late")]
        return [*at_peers, total("sender_copies_refused_by_kernel", 1), total("sender_copies_by_", 1)]

    before = counts()
    sh(f"seq 1200 | '{BINARY}' publish --api unix:1.sock --rate 100 >/dev/null || true"), time.sleep(1.5)
    repaired, on_time, late, refused, sent = (b - a for a, b in zip(before, counts(), strict=True))
    need(repaired + on_time + late > 8 * 600, "orders that were taken")
    assert repaired <= 0.15 * (repaired + on_time + late) or refused <= 0.1 * (refused + sent)


def case_vanished_clients():
    """The address of 150 subscribers changes, so their connections end with no FIN or reset."""
    draw_up(3), sh("ip netns add desk && ip link add near up type veth peer name far netns desk")
    sh(
        "ip addr add 10.0.0.1/24 dev near; ip -n desk addr add 10.0.0.2/24 dev far"
        " && ip -n desk link set far up"
    )
    sh(
        f"umask 077; printf {os.urandom(12).hex()} >word; openssl req -x509 -newkey ed25519"
        " -nodes -subj /CN=node"
        " -addext subjectAltName=IP:10.0.0.1 -addext basicConstraints=CA:FALSE -keyout api.key -out api.crt"
    )
    api = 'credential_file = "word"\ntls_certificate_file = "api.crt"\ntls_key_file = "api.key"\n'
    Path("1.toml").write_text(
        Path("1.toml").read_text().replace("listen = [", api + 'listen = ["tls:10.0.0.1:7443", ')
    )
    start(1, 2, 3), need(ready(2, 3), "a cold start")
    command = ["ip", "netns", "exec", "desk", sys.executable, "-Bc", DESK]
    desk = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)

    def hearing(text):
        confirm(2, text.encode()), time.sleep(2), print(text, file=desk.stdin, flush=True)
        return int(desk.stdout.readline())

    desk.stdout.readline(), need(hearing("before") == 150, "150 subscribers")
    sh("ip -n desk addr del 10.0.0.2/24 dev far; ip -n desk addr add 10.0.0.3/24 dev far"), time.sleep(30)
    assert hearing("after") == 150
    assert not subprocess.call(
        [BINARY, "publish", "--api", "unix:1.sock", "--credential-file", "word", "local"]
    )
