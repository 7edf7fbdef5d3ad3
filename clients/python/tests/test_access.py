"""Tokens and TLS at a real node, through the library, a stock WebSocket client and the commands."""

import json
from collections.abc import Iterator

import pytest
from secure import SCOPES, Secure, wait_until
from test_other_interfaces import hear
from venue import PATIENCE_S
from websockets.exceptions import ConnectionClosed, InvalidStatus

from evencast import Publisher, Refusal, Refused, Rejected, Subscriber, Tape, Writer, fetch_batch


@pytest.fixture
def node() -> Iterator[Secure]:
    with Secure() as running:
        yield running


def test_each_token_does_what_its_scope_allows_and_nothing_else(node: Secure) -> None:
    with (
        Tape(node.endpoint, **node.as_("read")) as tape,
        Publisher(node.endpoint, **node.as_("publish")) as publisher,
    ):
        pending = [publisher.submit(bytes([it]) * 4096) for it in range(200)]
        sequence = [it.confirmed() for it in pending][-1]
        orders = (order for block in tape for order in block.orders)
        assert [next(orders).data for _ in pending] == [bytes([it]) * 4096 for it in range(200)]
    assert fetch_batch(1, sequence, node.endpoint, **node.as_("read"))
    with Publisher(node.endpoint, **node.as_("read")) as publisher, pytest.raises(Refused) as refused:
        publisher.publish(b"not mine to send")
    assert refused.value.reason is Refusal.FORBIDDEN
    for client, token in (Subscriber, "publish"), (Tape, "publish"), (Publisher, "metrics"):
        with pytest.raises(Rejected, match="forbidden"):
            client(node.endpoint, **node.as_(token))

    needs = dict.fromkeys(["/metrics", "/status", "/peers", "/fairness", "/sites"], "metrics")
    needs |= dict.fromkeys(["/v1/block/0", f"/v1/batch/1/{sequence}"], "read")
    for token in *SCOPES, "operator":
        assert node.page("/health", token)[0] in (200, 503)
        for path, scope in needs.items():
            assert node.page(path, token)[0] == (200 if token in (scope, "operator") else 403), (path, token)


def test_the_websocket_and_the_commands_keep_to_the_same_scopes(node: Secure) -> None:
    for token, published, taped in ("read", "refused", "taping"), ("publish", "confirmed", "closed"):
        with node.stream(token) as socket:
            socket.send(json.dumps({"type": "publish", "id": "2a", "text": "buy"}))
            assert hear(socket, "refused", "confirmed")["type"] == published
            socket.send(json.dumps({"type": "tape"}))
            assert hear(socket, "taping", "closed")["type"] == taped
    with pytest.raises(InvalidStatus, match="403"):
        node.stream("metrics")
    for words, scope in ("peers", "metrics"), ("tape --from 0 --count 1", "read"), ("publish a", "publish"):
        for token in SCOPES:
            code, said = node.command(words, token)
            assert code == 0 if token == scope else code == 1 and "scope" in said, (words, token, said)


def test_a_reload_adds_and_withdraws_tokens_and_leaves_other_clients_alone(node: Secure) -> None:
    with (
        Tape(node.endpoint, **node.as_("read")) as tape,
        node.stream("read") as withdrawn,
        node.stream("publish") as kept,
    ):
        node.run("token remove read --config 0.toml")
        node.run("token add desk --scope read,publish --config 0.toml")
        # A renewal that has gone wrong must not keep a token alive.
        (node.directory / "api.key").write_text("")
        node.reload(lambda: "old certificate stays" in node.page("/status", "metrics")[1])
        assert hear(withdrawn, "closed")["reason"] == "unauthorized"
        with pytest.raises(Rejected, match="unauthorized"):
            list(tape)
        assert node.page("/health", "read")[0] == 401
        assert node.command("publish a", "desk")[0] == 0
        kept.send(json.dumps({"type": "publish", "id": "2a", "text": "buy"}))
        assert hear(kept, "confirmed", "closed")["type"] == "confirmed"
    assert node.run("token list --config 0.toml").splitlines()[-2:] == [
        "publish publish",
        "desk read,publish",
    ]


def test_a_writer_ends_when_its_token_is_withdrawn(node: Secure) -> None:
    with Writer("maker", node.endpoint, lease_s=60, **node.as_("publish")) as writer:
        node.run("token remove publish --config 0.toml")
        node.reload(lambda: "unauthorized" in (writer.ended or ""))


def test_a_token_is_only_its_own_writers(node: Secure) -> None:
    told = node.run("token add desk --scope publish --writers desk-* --rate 500 --config 0.toml")
    assert "publish is no longer the only token that may publish" in told
    node.run("token limit publish --writers maker --connections 8 --config 0.toml")
    assert node.run("token list --config 0.toml").splitlines()[-2:] == [
        "publish publish writers=maker connections=8",
        "desk publish writers=desk-* rate=500",
    ]
    node.reload(lambda: node.page("/health", "desk")[0] != 401)
    with Writer("maker", node.endpoint, lease_s=60, **node.as_("publish")) as maker:
        with pytest.raises(Rejected, match="not among its `writers`"):
            Writer("maker", node.endpoint, **node.as_("desk"))
        with Writer("desk-1", node.endpoint, lease_s=60, **node.as_("desk")) as desk:
            desk.publish(b"sell")
        maker.publish(b"buy")


def test_a_reload_leaves_a_writer_alone_whose_token_may_only_publish(node: Secure) -> None:
    with node.stream("publish") as socket:
        socket.send(json.dumps({"type": "writer", "name": "maker"}))
        hear(socket, "taping")
        node.run("token add desk --scope metrics --config 0.toml")
        node.reload(lambda: node.page("/status", "desk")[0] == 200)
        socket.send(json.dumps({"type": "publish", "id": "2a", "text": "buy"}))
        assert hear(socket, "confirmed", "closed")["type"] == "confirmed"


def test_a_token_that_may_only_publish_reads_no_firm_that_its_node_has_left_and_its_writer_ends() -> None:
    venue = Secure(3)
    venue.name_firm(1, 0)
    venue.run("token limit publish --writers maker,desk --config 0.toml")
    with venue, venue.stream("publish") as socket:
        socket.send(json.dumps({"type": "writer", "name": "maker"}))
        hear(socket, "taping")
        with Writer("desk", [venue.endpoint, venue.unix(0)], lease_s=60, **venue.as_("publish")) as writer:
            venue.name_firm(0)
            assert hear(socket, "firm", "closed") == {"type": "firm", "firm": venue.ids[0], "auction_ms": 0}
            wait_until(lambda: venue.run(f"publish secret --writer maker --lease 60 --api {venue.unix(1)}"))
            while (message := hear(socket, "block", "closed"))["type"] == "block":
                assert not message["orders"]
            assert message["reason"] == "forbidden"
            with pytest.raises(ConnectionClosed, match="received 1008"):
                socket.recv(PATIENCE_S)
            wait_until(lambda: writer.ended)
            assert "forbidden" in writer.ended


def test_a_certificate_must_be_trusted_and_name_the_host_and_a_reload_renews_it(node: Secure) -> None:
    def assert_rejected(cause: str, ca_file: str = "api.crt", endpoint: str = node.endpoint) -> None:
        with pytest.raises(Rejected, match=cause):
            Tape(endpoint, **node.as_("read") | {"ca_file": node.directory / ca_file})
        for words in "tape", "tape --proof 0":
            code, said = node.command(words, "read", ca_file, endpoint)
            assert code == 1 and cause in said, said

    node.certify("other")
    assert_rejected("not trusted", ca_file="other.crt")
    assert_rejected("speaks only TLS", endpoint=node.tcp(0))
    node.certify("api", host="127.0.0.2")
    node.reload(lambda: "not valid for" in node.command("peers", "metrics")[1])
    assert_rejected("not valid for")
    node.certify("api")
    node.reload(lambda: node.page("/metrics", "metrics")[0] == 200)


def test_a_websocket_client_that_reads_on_another_thread_always_gets_in(node: Secure) -> None:
    for _ in range(5):
        with node.stream("read") as socket:
            hear(socket, "welcome")
            # Only one handshake in 60 failed, but every one had the ticket that caused it.
            assert not socket.socket.session.has_ticket
