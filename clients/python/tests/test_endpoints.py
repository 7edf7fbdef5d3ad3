"""One set of cases for the choice of an endpoint, through Python and through the commands, which use Rust."""

import json
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from threading import Timer

import pytest
from secure import Secure, wait_until
from stand_in import frame
from venue import PATIENCE_S, spare_address
from ways import ARCHIVE, CUT_OFF, FIT, STALLED, Dud, Mute, Way, thread

import evencast
from evencast import Block, Order, Publisher, Subscriber, Tape, Writer

ACROSS_THE_WORLD_S = 0.3
FORBIDDEN = frame(0x14, b"\6")


@pytest.fixture(scope="module")
def node():
    venue = Secure()
    venue.run("token add desk --scope read,publish --writers maker --config 0.toml")
    with venue:
        venue.archive = f"tls:{venue.start_archive()}"
        venue.first = json.loads(venue.command("publish first --json", "publish")[1].splitlines()[0])[
            "sequence"
        ]
        yield venue


def too_old(first):
    return frame(0x42, first.to_bytes(8, "little"))


class Python:
    """Each job returns once the real node has served it."""

    def __init__(self, node, *endpoints):
        self.node, self.terms = node, node.as_("desk") | {"endpoint": endpoints}

    def publish_one(self):
        with Publisher(**self.terms) as publisher:
            publisher.publish(b"buy")

    def publish_busily(self):
        with Publisher(**self.terms) as publisher:
            orders, deadline = [], time.monotonic() + PATIENCE_S
            while not any(it.done() and not it._error for it in orders[-1000:]):
                assert time.monotonic() < deadline
                orders.append(publisher.submit(b"quote", timeout_s=2))
                time.sleep(0.005)

    def write(self):
        with Writer("maker", lease_s=60, timeout_s=PATIENCE_S, **self.terms) as writer:
            writer.publish(b"buy")

    def subscribe(self):
        with Subscriber(start="beginning", **self.terms) as subscriber:
            self.receive(subscriber, Order)

    def read_tape(self):
        with Tape(start=0, **self.terms) as tape:
            self.receive(tape, Block)

    def fetch_proofs(self):
        evencast.fetch_batch(1, self.node.first, **self.terms)

    def receive(self, reader, kind):
        deadline = time.monotonic() + PATIENCE_S
        while not isinstance(reader.receive(1), kind):
            assert time.monotonic() < deadline


class Commands:
    def __init__(self, node, *endpoints):
        self.node, self.api = node, ",".join(endpoints)

    def publish_one(self):
        self.run("publish --fail-fast buy")

    def publish_busily(self):
        def feed(pipe):
            while not pipe.closed:
                pipe.write(b"quote\n")
                time.sleep(0.005)

        with self.piped("publish --timeout 2 --json") as command:
            thread(feed, command.stdin)
            assert any(json.loads(line)["type"] == "confirmed" for line in command.stdout)

    def write(self):
        self.run("publish --writer maker --lease 60 --timeout 50 buy")

    def subscribe(self):
        self.run("subscribe --from beginning --count 1")

    def read_tape(self):
        self.run("tape --from 0 --count 1")

    def fetch_proofs(self):
        self.run(f"batch 1 {self.node.first}")
        self.run("tape --proof 0")

    def run(self, words):
        code, said = self.node.command(words, "desk", api=self.api)
        if code:
            raise evencast.EvencastError(said)

    @contextmanager
    def piped(self, words):
        words += f" --api {self.api} --credential-file desk.token --ca-file api.crt"
        pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "bufsize": 0}
        with subprocess.Popen(
            [self.node.binary, *words.split()], cwd=self.node.directory, **pipes
        ) as command:
            (timer := Timer(PATIENCE_S, command.kill)).start()
            try:
                yield command
            finally:
                timer.cancel()
                command.kill()


pytestmark = pytest.mark.parametrize("client", [Python, Commands])


@pytest.mark.parametrize("job", ["publish_busily", "write", "subscribe", "read_tape"])
@pytest.mark.parametrize("health", [CUT_OFF, STALLED], ids=["cut_off", "stalled"])
def test_it_leaves_a_near_node_for_a_fit_one_across_the_world(node, client, health, job):
    with (
        Dud(health, seems_fit=True) as dud,
        Way(dud.address, 0.05) as near,
        Way(node.tcp(0), ACROSS_THE_WORLD_S) as far,
    ):
        getattr(client(node, near.address, f"tls:{far.address}"), job)()


@pytest.mark.parametrize("health", [CUT_OFF, STALLED, ARCHIVE], ids=["cut_off", "stalled", "archive"])
def test_its_first_order_goes_to_a_fit_node(node, client, health):
    with Dud(health) as dud:
        client(node, dud.address, node.endpoint).publish_one()


@pytest.mark.parametrize("job", ["publish_one", "write"])
def test_no_order_goes_to_an_archive_however_far_the_node_is(node, client, job):
    with Way(node.tcp(0), ACROSS_THE_WORLD_S) as far:
        getattr(client(node, f"tls:{far.address}", node.archive), job)()


def test_an_endpoint_that_hangs_holds_up_no_other(node, client):
    with Mute() as mute:
        client(node, mute.address, node.endpoint).write()


@pytest.mark.parametrize(
    ("job", "answer"),
    [("read_tape", too_old(9)), ("read_tape", FORBIDDEN), ("subscribe", FORBIDDEN)],
    ids=["too_old", "tape_forbidden", "orders_forbidden"],
)
def test_one_endpoints_final_answer_does_not_speak_for_one_that_is_down(node, client, job, answer):
    with (
        Dud(FIT, to_readers=answer) as dud,
        Way(node.tcp(0), ACROSS_THE_WORLD_S) as far,
        ThreadPoolExecutor() as pool,
    ):
        far.is_up = False
        reader = pool.submit(getattr(client(node, dud.address, f"tls:{far.address}"), job))
        wait_until(lambda: dud.readers > 2 or reader.done())
        far.is_up = True
        reader.result()


def test_it_gives_up_once_every_endpoint_has_given_a_final_answer(node, client):
    with (
        Dud(FIT, to_readers=too_old(9)) as near,
        Dud(ARCHIVE, to_readers=too_old(5)) as archive,
        Way(archive.address, ACROSS_THE_WORLD_S) as far,
        pytest.raises(evencast.EvencastError, match="begins at block 5"),
    ):
        client(node, near.address, far.address).read_tape()


def test_proofs_come_from_whichever_endpoint_has_them(node, client):
    client(node, spare_address(), node.archive, node.endpoint).fetch_proofs()
