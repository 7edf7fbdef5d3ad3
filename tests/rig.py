"""The rig of every Python case: real daemons in namespaces with no link out, faults, and a plain client.

Node n has the id n, the address 127.0.1.n:7400 and the API socket n.sock. Importing this runs the script
again in new user, network, PID and mount namespaces, so every daemon and file ends with it.
It needs unshare, ip and nft. LOGS=1 prints the end of each node's log.
Each folder of cases has a link to this file, so that its scripts can import it.
"""

import base64
import contextlib
import fcntl
import heapq
import json
import os
import select
import shutil
import signal
import socket
import struct
import subprocess
import sys
import time
from pathlib import Path

BINARY = str(Path(sys.argv[1]).resolve(strict=True))
if os.getpid() != 1:
    flags = ["--map-root-user", "--net", "--pid", "--fork", "--kill-child", "--mount", "--mount-proc"]
    os.execvp(
        "unshare",
        ["unshare", *flags, sys.executable, "-B", os.path.abspath(sys.argv[0]), BINARY, *sys.argv[2:]],
    )
TESTS = Path(__file__).resolve().parent
sys.path.append(str(TESTS.parent / "clients/python/src"))
CONTROL, CALLED_FROM, nodes, began = os.environ.get("CONTROL") == "1", os.getcwd(), {}, time.time()
CREDENTIAL = ""  # what this file's clients present, if a script gives its nodes one


def say(*words):
    print(f"{time.time() - began:6.1f} s ", *words, flush=True)


def sh(line):
    subprocess.run(line, shell=True, check=True)


def leave(code):
    if os.environ.get("LOGS"):
        subprocess.run("tail -n 25 *.log", shell=True)
    sys.stdout.flush(), os._exit(code)


def end(is_faulty, text):
    say("FAULT:" if is_faulty else "ok:", text), leave(int(bool(is_faulty)))


def need(holds, what):
    holds or (say("the set-up failed, so nothing is shown:", what), leave(2))


sys.excepthook = lambda *error: (sys.__excepthook__(*error), leave(2))
sh("ip link set lo up && mount -t tmpfs none /run && mkdir /run/w")
os.chdir("/run/w")


# ---- The venue ----
def ec(*words, unless=None):
    """What the command printed, or `None` if it failed with an error that contains `unless`."""
    done = subprocess.run([BINARY, *map(str, words)], capture_output=True, text=True)
    if done.returncode and unless is not None and unless in done.stderr:
        return None
    need(done.returncode == 0, f"{words}: {done.stderr}")
    return done.stdout.strip()


def submit():
    """Some removals take the running node of a member that stays, once that has the history."""

    def is_taken(*beside):
        return ec("venue", "submit", "--venue", "venue.toml", *beside, unless="would be lost") is not None

    def is_taken_at_a_node(*options):
        return any(is_taken(*options, "--config", it) for it in Path().glob("[0-9]*.toml"))

    # The members that a script removes from a tape that stays stopped are gone for good.
    is_done = is_taken() or until(is_taken_at_a_node, 20) or until(lambda: is_taken_at_a_node("--gone"), 70)
    need(is_done, "a removal")


def admit(n, mib=1024, address=None):
    ec("venue", "add", f"n{n}", address or f"127.0.1.{n}:7400", ec("keygen", f"{n}.key"))
    Path(f"{n}.toml").write_text(
        f'version = 1\nkey_file = "{n}.key"\nvenue_file = "venue.toml"\ndata_dir = "data{n}"\n'
        f'[api]\nlisten = ["unix:/run/w/{n}.sock"]\n[log]\nretention_mib = {mib}\n'
    )


def found(size):
    ec("venue", "new", "case")
    for n in range(1, size + 1):
        admit(n)


def start(*some, **env):
    for n in some:
        with open(f"{n}.log", "a") as log:
            nodes[n] = subprocess.Popen(
                [BINARY, "node", "--config", f"{n}.toml"], stderr=log, env={**os.environ, **env}
            )


def kill(*some, how=signal.SIGKILL):
    for n in some:
        nodes[n].send_signal(how)
    for n in some:
        nodes[n].wait()


def stop(*some):
    kill(*some, how=signal.SIGTERM)


def pause(*some):
    [nodes[n].send_signal(signal.SIGSTOP) for n in some]


def resume(*some):
    [nodes[n].send_signal(signal.SIGCONT) for n in some]


def helpers_ms(n):
    """The processor time of the threads that help node n's core thread under a backlog."""
    tasks = Path(f"/proc/{nodes[n].pid}/task").glob("*")
    with contextlib.suppress(OSError):
        helpers = [it for it in tasks if (it / "comm").read_text() == "evencast-help\n"]
        return sum(int((it / "schedstat").read_text().split()[0]) for it in helpers) // 10**6
    return 0


def wipe(n):
    shutil.rmtree(f"data{n}")


def block(pairs=(), loss=0, more=""):
    """Drops UDP from a to b for each (a, b), and `loss` percent of the rest. It replaces the rules
    before, at once."""
    listed = ", ".join(f"127.0.1.{a} . 127.0.1.{b}" for a, b in {tuple(it) for it in pairs})
    rules = [f"ip saddr . ip daddr {{ {listed} }} udp dport 7400-7499 drop"] if listed else []
    rules += [f"udp dport 7400-7499 numgen random mod 100 < {loss} drop"] if loss else []
    text = (
        "flush ruleset\ntable ip f {\n chain i {\n type filter hook input priority 0;\n"
        + "\n".join([*rules, more])
        + "\n }\n}\n"
    )
    subprocess.run(["nft", "-f", "-"], input=text, text=True, check=True)


def one_way(these, those):
    return [(a, b) for a in these for b in those if a != b]


def apart(these, those):
    return one_way(these, those) + one_way(those, these)


# ---- A client, from docs/client-api.md ----
REFUSALS = [
    None,
    *[
        "too_large",
        "id_reused",
        "catching_up",
        "surveying",
        "cut_off",
        "overloaded",
        "over_rate",
        "disk",
        "barred",
        "old_id",
    ],
]
ARRIVALS = ["on_time", "late", "repaired", "replayed"]


def frame(kind, body=b""):
    return struct.pack("<IB", len(body) + 1, kind) + body


def dial(n, first, timeout=10):
    link = socket.socket(socket.AF_UNIX)
    link.settimeout(timeout), link.connect(f"/run/w/{n}.sock"), link.sendall(first)
    return link


def page(n, path, timeout=3):
    header = CREDENTIAL and f"Authorization: Bearer {CREDENTIAL}\r\n"
    return (
        dial(n, f"GET {path} HTTP/1.1\r\nHost: localhost\r\n{header}\r\n".encode(), timeout)
        .makefile("rb")
        .read()
        .split(b"\r\n\r\n", 1)[1]
    )


def status(n):
    try:
        return json.loads(page(n, "/status"))
    except (OSError, ValueError, IndexError):
        return {"health": {"refusal": "no answer", "caught_up": False, "confirming": False}}


def is_ready(n):
    return (it := status(n)["health"])["refusal"] is None and it["caught_up"]


def until(test, limit):
    deadline = time.time() + limit
    while not (result := test()) and time.time() < deadline:
        time.sleep(0.1)
    return result


def ready(*some, limit=30):
    return until(lambda: all(map(is_ready, some)), limit)


def decode(kind, b):
    u = struct.unpack_from
    if kind == 0x31:
        publisher, sequence, id_, instant, arrived, arrival = u("<HQ16sQQB", b)
        return "order", publisher, sequence, id_.hex(), b[43:], instant, arrived, ARRIVALS[arrival]
    if kind in (0x20, 0x21):
        return ("accepted", "confirmed")[kind - 0x20], b[:16].hex(), u("<Q", b, 16)[0]
    if kind in (0x22, 0x26):
        return "refused", b[:16].hex(), REFUSALS[b[16]]
    if kind == 0x10:
        return "welcome", *u("<2xH", b)
    if kind == 0x12:
        return "heartbeat", *u("<Q", b)
    if kind == 0x11:
        return "health", REFUSALS[b[0]], *b[1:6]  # fairness, caught_up, cut_off, confirming, disk_ok
    if kind == 0x30:
        return "subscribed", dict(struct.iter_unpack("<HQ", b))
    if kind in (0x33, 0x35):
        return "gap" if kind == 0x33 else "abandoned", *u("<HQQ", b)
    if kind == 0x34:
        return "restart", *u("<HQ", b)
    if kind == 0x36:
        return "fork", *u("<H?", b)
    if kind == 0x37:
        return "silent", *u("<HI", b)
    if kind == 0x38:
        return "key_replaced", *u("<HQI", b)
    return ({0x13: "invalid", 0x14: "closed", 0x15: "full", 0x32: "live"}.get(kind, "unknown"),)


class Link:
    """One binary stream. `cursor` is "now", or a dict, in which {} is the beginning."""

    def __init__(self, n, cursor=None, token=None):
        hello = frame(1, b"\1\0" + (token or CREDENTIAL).encode())
        self.socket, self.input, self.seen = dial(n, b"\xecEVC" + hello), b"", []
        if cursor == "now":
            self.socket.sendall(frame(3))
        elif cursor is not None:
            self.socket.sendall(frame(4, b"".join(struct.pack("<HQ", *it) for it in cursor.items())))

    def send(self, id_, data):
        self.socket.settimeout(10), self.socket.sendall(frame(2, bytes.fromhex(id_) + data))

    def greeted(self):
        """Waits for the node's id and time, which a retry needs. Call it before sending anything."""
        if not (beat := self.wait(lambda it: it[0] == "heartbeat", 10)):
            raise ConnectionError("silence")
        self.node, self.lead_ns = self.seen[0][1], beat[1] - time.monotonic_ns()
        self.seen.clear()
        return self

    def retry(self, id_, data, age_s):
        """Sends an order again whose first attempt went to this node at most so long ago."""
        self.say_retry(time.monotonic_ns() + self.lead_ns - int(age_s * 1e9)), self.send(id_, data)

    def say_retry(self, first_sent_ns):
        (
            self.socket.settimeout(10),
            self.socket.sendall(frame(0x0C, struct.pack("<HQ", self.node, first_sent_ns))),
        )

    def read(self, timeout):
        """The messages of one read. Raises OSError once the node has gone."""
        self.socket.settimeout(timeout)
        try:
            chunk = self.socket.recv(1 << 18)
        except (TimeoutError, BlockingIOError):
            return []
        if not chunk:
            raise ConnectionError("closed")
        out, self.input = self.split(self.input + chunk)
        return out

    def split(self, data):
        at, out = 0, []
        while len(data) - at >= 5 and (
            stop_at := at + 4 + int.from_bytes(data[at : at + 4], "little")
        ) <= len(data):
            out.append(decode(data[at + 4], data[at + 5 : stop_at]))
            at = stop_at
        return out, data[at:]

    def wait(self, test, limit):
        """Reads into `seen` until a message passes `test`, and returns that. None after `limit` seconds."""
        deadline, at = time.time() + limit, 0
        while True:
            for message in self.seen[at:]:
                if test(message):
                    return message
            if time.time() > deadline:
                return None
            at = len(self.seen)
            self.seen += self.read(0.05)

    def drain(self, seconds=0.3):
        self.wait(lambda _: False, seconds)
        return self.seen


class WebLink(Link):
    """The same over WebSocket. `cursor` is "now" or None."""

    def __init__(self, n, cursor=None):
        upgrade = (
            "GET /v1/stream HTTP/1.1\r\nHost: localhost\r\nUpgrade: websocket\r\nConnection: Upgrade\r\n"
        )
        upgrade += "Sec-WebSocket-Version: 13\r\nSec-WebSocket-Key: AAAAAAAAAAAAAAAAAAAAAA==\r\n\r\n"
        self.socket, self.input, self.seen, answer = dial(n, upgrade.encode()), b"", [], b""
        while not answer.endswith(b"\r\n\r\n"):
            if not (byte := self.socket.recv(1)):
                raise ConnectionError("closed")
            answer += byte
        if cursor:
            self.write({"type": "subscribe"})

    def write(self, message):
        text = json.dumps(message).encode()
        length = struct.pack(">B", 128 | len(text)) if len(text) < 126 else struct.pack(">BH", 254, len(text))
        self.socket.settimeout(10), self.socket.sendall(b"\x81" + length + bytes(4) + text)

    def send(self, id_, data):
        self.write({"type": "publish", "id": id_, "base64": base64.b64encode(data).decode()})

    def say_retry(self, first_sent_ns):
        self.write({"type": "retry", "node": self.node, "first_sent_ns": first_sent_ns})

    def decode(self, text):
        return from_json(text)

    def split(self, data):
        at, out = 0, []
        while len(data) - at >= 2:
            extra = {126: 2, 127: 8}.get(data[at + 1], 0)
            start = at + 2 + extra
            stop_at = start + (int.from_bytes(data[at + 2 : start], "big") if extra else data[at + 1])
            if stop_at > len(data):
                break
            if data[at] == 0x81:
                out.append(self.decode(data[start:stop_at]))
            at = stop_at
        return out, data[at:]


FIELDS = {
    "welcome": "node",
    "heartbeat": "time_ns",
    "accepted": "id sequence",
    "confirmed": "id sequence",
    "refused": "id reason",
    "subscribed": "cursor",
    "gap": "publisher from to",
    "abandoned": "publisher from to",
    "restart": "publisher next",
    "fork": "publisher equivocated",
    "key_replaced": "publisher next roster",
    "health": "refusal fairness caught_up cut_off confirming disk_ok",
    "order": "publisher sequence id data instant_ns arrived_ns arrival",
}


def from_json(text):
    """A message of the WebSocket or of `subscribe --json`, in the form that `decode` gives."""
    it = json.loads(text)
    it["type"] = it["type"].removeprefix("retry_")
    it["data"] = base64.b64decode(it["base64"]) if "base64" in it else it.get("text", "").encode()
    return it["type"], *(it[field] for field in FIELDS.get(it["type"], "").split())


def new_id():
    return os.urandom(16).hex()


def publish(n, data=b"order", stage="confirmed", limit=10, id_=None):
    """One order. Returns the answer that ended the wait, such as ("confirmed", id, number), or None."""
    link, id_ = Link(n), id_ or new_id()
    link.send(id_, data)
    return link.wait(lambda it: it[0] in (stage, "refused") and it[1] == id_, limit)


def confirm(n, data=b"order", limit=10):
    """The number of a new order once it is confirmed, or None. Passing refusals are retried."""
    id_ = new_id()
    answer = until(
        lambda: (it := publish(n, data, limit=limit, id_=id_)) and it[0] == "confirmed" and it, limit
    )
    return answer[2] if answer else None


def replay(n, publisher=None, cursor=None):
    """What a new subscriber is shown up to `live`."""
    link = Link(n, cursor or {})
    need(link.wait(lambda it: it[0] == "live", 60), f"a replay at node {n}")
    return about(link.seen, publisher)


def about(messages, publisher=None):
    return [
        it
        for it in messages
        if it[0] in ("order", "gap", "abandoned", "restart", "fork", "key_replaced")
        and publisher in (None, it[1])
    ]


def standing(messages):
    """The bytes of the orders that were shown and not abandoned."""
    kept = []
    for it in messages:
        if it[0] == "order":
            kept.append(it)
        if it[0] == "abandoned":
            kept = [o for o in kept if not (o[1] == it[1] and it[2] <= o[2] < it[3])]
    return [it[4] for it in kept]


def shows(n, order):
    return order in standing(replay(n, 1))


# ---- One daemon's clock and disk. They need cc. ----
DISKS = ["sound", "full", "torn", "unsynced", "slow", "hung", "unreadable", "sync-hangs"]


def host(n, clock=None, disk=None):
    """Sets how many seconds node n's clock is off, or its disk's state, at once. Returns the environment
    to start it with."""
    if not os.path.exists("shim.so"):
        subprocess.run(
            ["cc", "-shared", "-fPIC", "-O2", TESTS / "record/shim.c", "-o", "shim.so", "-ldl"], check=True
        )
    if not os.path.exists(f"host{n}"):
        Path(f"host{n}").write_bytes(bytes(16)), os.mkdir(f"host{n}.unsynced")
    with open(f"host{n}", "r+b", 0) as file:
        if clock is not None:
            file.write(struct.pack("q", int(clock * 1e9)))
        if disk is not None:
            file.seek(8), file.write(struct.pack("q", DISKS.index(disk)))
    return {"LD_PRELOAD": "/run/w/shim.so", "FAULT_FILE": f"host{n}"}


# ---- Link delays. They need /dev/net/tun, and no netem. ----
def delay_links(one_way_s):
    """Every datagram from node a to node b takes `one_way_s(a, b)`. Probes are not delayed, so nobody is
    credited."""
    tun = os.open("/dev/net/tun", os.O_RDWR | os.O_NONBLOCK)
    fcntl.ioctl(tun, 0x400454CA, struct.pack("16sH", b"slow", 0x1001))  # TUNSETIFF, for bare IP packets
    for name in ("all", "slow"):
        for key, value in (("route_localnet", "1"), ("accept_local", "1"), ("rp_filter", "0")):
            Path(f"/proc/sys/net/ipv4/conf/{name}/{key}").write_text(value)
    sh("ip link set slow txqueuelen 20000 up && ip route add default dev slow table 7")
    sh("ip rule add pref 20 lookup local")
    sh("ip rule add pref 10 iif lo ipproto udp dport 7400-7499 lookup 7 && ip rule del pref 0")
    if os.fork():
        return
    held = []
    while True:
        select.select([tun], [], [], max(0, held[0][0] - time.monotonic()) if held else 1)
        with contextlib.suppress(BlockingIOError):
            for _ in range(200):
                packet = os.read(tun, 65536)
                heapq.heappush(held, (time.monotonic() + one_way_s(packet[15], packet[19]), packet))
        while held and held[0][0] <= time.monotonic():
            os.write(tun, heapq.heappop(held)[1])
