"""The signed batch behind an order, from real nodes and from the vectors that both clients share."""

import base64
import json
import re
import subprocess
import tomllib
from contextlib import nullcontext
from pathlib import Path

import pytest
from test_client import publish, take
from venue import BINARY, Venue

from evencast import (
    KeyEnd,
    KeyEnded,
    NoEvidence,
    Publisher,
    SignedOrder,
    Subscriber,
    _in_force,
    _roster,
    fetch_batch,
    verify_batch,
)

VECTORS = Path(__file__).parents[3] / "tests/fixtures/evidence"


@pytest.mark.parametrize("case", json.loads((VECTORS / "cases.json").read_text()), ids=str)
def test_evidence_holds_only_for_the_rosters_that_listed_its_key(case) -> None:
    batch = base64.b64decode((VECTORS / case["batch"]).read_text())
    try:
        found = "holds", verify_batch(batch, VECTORS / case["venue"], roster=case.get("roster")).key_end
    except KeyEnded as error:
        found = "ended", error.verified.key_end
    except NoEvidence:
        found = "refused", None
    assert found == (case["verdict"], KeyEnd(**case["key_end"]) if "key_end" in case else None)


def test_an_orders_batch_verifies_and_no_altered_one_does(venue: Venue) -> None:
    with Publisher(venue.unix(0)) as publisher, Subscriber(venue.unix(1)) as subscriber:
        publish(publisher, b"buy 10 at 99")
        [order] = take(subscriber, 1)
    batch = fetch_batch(order.publisher, order.sequence, venue.unix(1))
    assert batch == fetch_batch(order.publisher, order.sequence, venue.tcp(1))

    file = venue.directory / "venue.toml"
    verified = verify_batch(batch, file)
    assert (verified.publisher, verified.instant_ns) == (order.publisher, order.instant_ns)
    assert verified.orders == (SignedOrder(order.sequence, order.id, b"buy 10 at 99"),)
    for place in range(len(batch)):
        for altered in (batch[:place], batch[:place] + bytes([batch[place] ^ 1]) + batch[place + 1 :]):
            with pytest.raises(NoEvidence):
                verify_batch(altered, file)
    with pytest.raises(NoEvidence, match="does not hold"):
        fetch_batch(order.publisher, order.sequence + 1, venue.unix(1))


def test_the_rosters_that_a_node_beside_the_venue_file_has_heard_of_count(tmp_path) -> None:
    whole = (VECTORS / "signed.toml").read_text()
    second = whole.index("[[amendment]]", whole.index("[[amendment]]") + 1)
    (tmp_path / "venue.toml").write_text(whole[:second] + "# end of venue file\n")
    stolen, newcomer = (
        base64.b64decode((VECTORS / f"{it}.batch").read_text()) for it in ("stolen", "newcomer")
    )
    verify_batch(stolen, tmp_path / "venue.toml")

    (tmp_path / "node.toml").write_text('data_dir = "."\napi.listen = []')
    (tmp_path / "rosters.toml").write_text(whole)
    verify_batch(newcomer, tmp_path / "venue.toml")
    with pytest.raises(KeyEnded):
        verify_batch(stolen, tmp_path / "venue.toml")


@pytest.mark.parametrize("witness", ["running node", "signed rosters", "unsigned roster"])
def test_an_old_file_passes_no_key_that_the_node_beside_it_knows_to_have_ended(
    tmp_path, monkeypatch, witness: str
) -> None:
    whole = (VECTORS / "signed.toml").read_text()
    old = whole[: whole.index("[[amendment]]", whole.index("[[amendment]]") + 1)]
    stolen, file = base64.b64decode((VECTORS / "stolen.batch").read_text()), tmp_path / "venue.toml"
    file.write_text(old + "# end of venue file\n")
    verified, name = verify_batch(stolen, file), tomllib.loads(whole)["name"]
    if witness != "running node":
        file.write_text(f'name = "{name}"\n[[member]]\nid = {verified.publisher}\nkeys = ["{verified.key}"]')
    status = {"venue": name, "roster_number": 9 if witness == "running node" else None}
    monkeypatch.setattr(_in_force, "get_page", lambda *_: (200, json.dumps(status)))
    if witness != "running node":
        revoked = file.read_text().replace(verified.key, "0" * 64)
        (tmp_path / "rosters.toml").write_text(whole if witness == "signed rosters" else revoked)
    verify_batch(stolen, file)
    (tmp_path / "node.toml").write_text('data_dir = "."')
    with pytest.raises(NoEvidence, match="may hold newer rosters"):
        verify_batch(stolen, file)


@pytest.mark.parametrize("trouble", [None, "roster_number", "roster_error"])
def test_with_no_signers_a_trader_need_not_read_the_nodes_data(tmp_path, monkeypatch, trouble) -> None:
    def forbid(*_: object) -> None:
        raise PermissionError

    (file := tmp_path / "venue.toml").write_text('name = "test"')
    (tmp_path / "node.toml").write_text('data_dir = "."')
    monkeypatch.setattr(_in_force, "_with_kept", forbid)
    monkeypatch.setattr(_in_force, "get_page", lambda *_: (200, json.dumps({"venue": "test", trouble: 1})))
    with pytest.raises(NoEvidence) if trouble else nullcontext():
        _in_force.read_keys(file)


def test_a_founding_with_departures_and_terms_of_the_tape_verifies(tmp_path) -> None:
    file = tmp_path / "venue.toml"
    file.write_text((VECTORS.parent / "release-0.3.0/unsigned/venue.toml").read_text())
    file.write_text(file.read_text() + "[tape]\nhold_ms = 150\n")
    script = """$0 venue clerks nyc ams && $0 venue found && $0 venue clerks fra
        $0 venue export --editable next.toml
        sed -i 's/^hold_ms.*/receipt_lead_ms = 20/' next.toml && $0 venue propose from next.toml
        $0 venue sign --key venue.toml.key && $0 venue submit"""
    subprocess.run(["sh", "-ec", script, BINARY], cwd=tmp_path, check=True, capture_output=True)
    assert "departures" in file.read_text() and _in_force.read_keys(file).number == 3


@pytest.mark.parametrize("founding", ["true", "$0 venue lenders nyc ams fra"])
def test_rosters_that_name_lenders_and_restart_the_tape_verify(tmp_path, founding: str) -> None:
    file = tmp_path / "venue.toml"
    file.write_text((VECTORS.parent / "release-0.3.0/unsigned/venue.toml").read_text())
    script = f"""{founding}; $0 venue found; $0 venue remove fra
        $0 venue add lon 127.0.9.1:7400 $($0 keygen lon.key); $0 venue lenders lon ams nyc
        $0 venue propose restart-tape 7 {"ab" * 32}; $0 venue sign --key venue.toml.key; $0 venue submit
        $0 venue propose restart-tape 9 {"cd" * 32} 5; $0 venue sign --key venue.toml.key; $0 venue submit"""
    subprocess.run(["sh", "-ec", script, BINARY], cwd=tmp_path, check=True)
    assert _in_force.read_keys(file).number == 6


def test_the_library_knows_every_kind_of_change_and_each_of_its_fields(tmp_path) -> None:
    def expected_in_place_of(lines: str) -> list[str]:
        """The command's parser lists what it knows, in the order that digests have."""
        whole = (VECTORS / "signed.toml").read_text()
        (file := tmp_path / "venue.toml").write_text(f"{whole}\n[[amendment.change]]\n{lines}\n")
        said = subprocess.run([BINARY, "validate", "--venue", file], capture_output=True, text=True).stderr
        return re.findall(r"`(\w+)`", said.partition("expected")[2])

    assert set(expected_in_place_of('do = "?"')) == {*_roster._FIELDS, "rotate", "set_signers", "set_prefix"}
    for kind, fields in _roster._FIELDS.items():
        assert expected_in_place_of(f'do = "{kind}"\nunknown = 1') == fields
