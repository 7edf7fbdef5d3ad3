"""One set of cases for the choice of an endpoint, through each library and the commands."""

import json
import time
from concurrent.futures import ThreadPoolExecutor

import pytest
from every_client import CLIENTS, JavaScript
from programs import Failed
from secure import Secure, wait_until
from stand_in import frame
from venue import spare_address
from ways import ARCHIVE, CUT_OFF, FIT, STALLED, Dud, Mute, Way, thread

import evencast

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


class Jobs:
    """Each returns once the real node has served it."""

    def __init__(self, kind, node, *endpoints):
        self.client, self.endpoints = kind(node).as_("desk"), endpoints

    def publisher(self, **terms):
        if isinstance(self.client, JavaScript):
            pytest.skip("it publishes only as a writer")
        return self.client.publisher(self.endpoints, **terms)

    def confirm(self, program):
        program.send("buy")
        assert program.outcomes(1)[0]["type"] == "confirmed"

    def publish_one(self):
        self.confirm(self.publisher(fail_fast=True))

    def publish_busily(self):
        def feed():
            while program.process.poll() is None:
                program.send("quote")
                time.sleep(0.005)

        program = self.publisher(timeout_s=2)
        thread(feed)
        program.next("confirmed")

    def write(self):
        self.confirm(self.client.writer(self.endpoints, "maker", timeout_s=50))

    def subscribe(self):
        self.client.subscriber(self.endpoints).next("order")

    def read_tape(self):
        self.client.tape(self.endpoints, start=0).next("block")


@pytest.fixture(params=CLIENTS)
def client(request, node):
    yield lambda node, *endpoints: Jobs(request.param, node, *endpoints)
    node.stack.close()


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


@pytest.mark.parametrize("step", [1, -1], ids=["archive_last", "archive_first"])
def test_it_gives_up_once_every_endpoint_has_given_a_final_answer(node, client, step):
    with (
        Dud(FIT, to_readers=too_old(9)) as near,
        Dud(ARCHIVE, to_readers=too_old(5)) as archive,
        Way(archive.address, ACROSS_THE_WORLD_S) as far,
        pytest.raises(Failed, match="begins at block 5"),
    ):
        client(node, *[near.address, far.address][::step]).read_tape()


def test_proofs_come_from_whichever_endpoint_has_them(node):
    endpoints = spare_address(), node.archive, node.endpoint
    evencast.fetch_batch(1, node.first, endpoints, **node.as_("desk"))
    for words in f"batch 1 {node.first}", "tape --proof 0":
        assert node.command(words, "desk", api=",".join(endpoints))[0] == 0
