"""What an engine is told of its members, and how it starts late."""

import dataclasses
import json
import os
import socket
import socketserver
import subprocess
import sys
import threading
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, suppress
from itertools import islice
from pathlib import Path

import pytest
from secure import Secure, wait_until
from stand_in import frame
from venue import BINARY, Venue

import evencast
from evencast import Block, ChangeKind, MemberChange, Publisher, Refused, Rejected, Snapshot, Tape, _wire
from evencast._connection import get_page
from evencast._snapshot_search import Found

BOOK = Path(__file__).parents[3] / "examples/book/book.py"


def start_archive(venue: Venue) -> str:
    (venue.directory / "archive.toml").write_text(
        'version = 1\nvenue_file = "first.toml"\ndata_dir = "archive"\n'
        '[[source]]\napi = "unix:0.sock"\n[api]\nlisten = ["unix:archive.sock"]\n'
    )
    venue.run("venue export first.toml")
    venue.launch(len(venue.ids), "archive", "archive")
    (venue.directory / "archive/snapshots").mkdir()
    return f"unix:{venue.directory}/archive.sock"


def read_until(tape: Tape, is_last: Callable[[Block], object]) -> Iterator[Block]:
    for block in tape:
        yield block
        if is_last(block):
            return


def test_every_reader_is_told_the_same_of_the_members_wherever_it_starts() -> None:
    venue = Venue(3)
    venue.run("venue found")
    with venue, Tape(venue.unix(0), start=0) as tape, Publisher(venue.unix(1)) as publisher:
        archive, (a, b, c), blocks = start_archive(venue), venue.ids, [next(iter(tape))]
        assert blocks[0].changes == [MemberChange(id, ChangeKind.ADMITTED, id) for id in venue.ids]
        venue.run("venue clerks node-0 node-1 node-2")
        first, second = venue.run("keygen first.key"), venue.run("keygen second.key")
        for change, expected in [
            (f"add new 127.0.0.1:9 {first}", MemberChange(c + 1, ChangeKind.ADMITTED, c + 1)),
            (f"revoke new {second}", MemberChange(c + 1, ChangeKind.REVOKED, c + 1)),
            ("firm node-0 node-1", MemberChange(b, ChangeKind.REGROUPED, a)),
            ("remove new", MemberChange(c + 1, ChangeKind.REMOVED, c + 1)),
        ]:
            venue.run(f"venue {change}")
            blocks += read_until(tape, lambda it: it.changes)
            assert blocks[-1].changes == [expected]
            with Tape(venue.unix(2), start=blocks[-1].number) as other:
                assert next(iter(other)) == blocks[-1]
        publisher.publish(b"cancel all")
        blocks += read_until(tape, lambda it: it.orders)
        assert [(it.publisher, it.firm) for it in blocks[-1].orders] == [(b, a)]
        with Tape(archive, start=0) as copy:
            assert list(read_until(copy, lambda it: it.orders)) == blocks
        last = blocks[-1].number
        printed = venue.run(f"tape --from 0 --to {last} --json --api {venue.unix(0)}").splitlines()
        told = [[MemberChange(**it) for it in json.loads(line)["changes"]] for line in printed]
        assert told == [it.changes for it in blocks] and json.loads(printed[-1])["orders"][0]["firm"] == a

        rosters = [evencast.fetch_roster(number, archive) for number in range(3, 7)]
        assert [it.members[3].keys for it in rosters[:2]] == [[first], [second]]
        assert [[seat.firm for seat in it.members] for it in rosters[2:]] == [[a, a, c, c + 1], [a, a, c]]
        assert (
            json.loads(venue.run(f"tape --roster 6 --api {archive}"))["clerks"]
            == rosters[3].clerks
            == [a, b, c]
        )
        with pytest.raises(evencast.NoEvidence, match="newest roster is number 6"):
            evencast.fetch_roster(7, archive)


def test_a_members_own_change_of_key_is_told_apart_from_a_revocation() -> None:
    venue = Venue(2)
    venue.run("venue found")
    with venue, Tape(venue.unix(0), start=0) as tape:
        next(iter(tape))
        venue.run("venue rekey --config 1.toml")
        [request] = venue.directory.glob("*.request")
        venue.run(f"venue requests {request.name}")
        *_, block = read_until(tape, lambda it: it.changes)
        assert block.changes == [MemberChange(venue.ids[1], ChangeKind.REKEYED, venue.ids[1])]


def test_a_reader_starts_at_a_time_and_gets_only_its_markets() -> None:
    with Venue(1) as venue, Tape(venue.unix(0), start=0) as tape, Publisher(venue.unix(0)) as publisher:
        for order in b"BTC 1", b"ETH 2", b"BTC 3", b"SOL 4", b"B":
            publisher.publish(order)
        blocks = list(read_until(tape, lambda it: b"B" in [order.data for order in it.orders]))
        for block in blocks:
            for since_ns, first in (block.end_ns - 1, block.number), (block.end_ns, block.number + 1):
                with Tape(venue.unix(0), since_ns=since_ns) as later:
                    assert later.cursor == first
        since_ns = [it.time_ns for block in blocks for it in block.orders][1]
        with pytest.raises(ValueError, match="whole nanoseconds"):
            Tape(venue.unix(0), since_ns=float(since_ns))  # type: ignore[arg-type]
        with Tape(venue.unix(0), since_ns=since_ns, prefixes=[b"BTC ", b"SOL"]) as some:
            chosen = read_until(some, lambda it: it.number == blocks[-1].number)
            assert [it.data for block in chosen for it in block.orders] == [b"BTC 3", b"SOL 4"]
        printed = venue.run(f"tape --since 2020-01-01T00:00Z --prefix ETH --count 1 --api {venue.unix(0)}")
        assert printed.endswith("ETH 2") and "\n" not in printed
        with pytest.raises(ValueError, match="a list of"):
            Tape(venue.unix(0), prefixes=b"BTC")  # type: ignore[arg-type]


def test_a_snapshot_is_restored_only_if_over_a_third_of_the_clerks_attest_it() -> None:
    with Venue(4) as venue, Tape(venue.unix(0), start=0) as tape:
        archive, folder = start_archive(venue), venue.directory / "archive/snapshots"
        blocks, restore = iter(tape), f"snapshot restore book state --api {archive}"

        def attest(block: Block, data: bytes, *nodes: int) -> Snapshot:
            snapshot = Snapshot("book", block.number, block.hash, data)
            snapshot.keep(folder)
            for node in nodes:
                with Publisher(venue.unix(node)) as publisher, Tape(archive) as copy:
                    sequence = publisher.publish(snapshot.attestation)
                    list(read_until(copy, lambda it: sequence in [order.sequence for order in it.orders]))  # noqa: B023
            return snapshot

        def restored() -> Snapshot | None:
            (file := venue.directory / "state").unlink(missing_ok=True)
            it, printed = Snapshot.restore("book", archive), venue.run(restore)
            assert it and (printed, file.read_bytes()) == (f"{it.block} {it.hash}", it.data)
            return it

        first, second, third, fourth = (next(blocks) for _ in range(4))
        sound = attest(first, bytes(range(256)) * 3000, 0, 0)
        assert Snapshot.restore("book", archive) is None
        (venue.directory / "own").write_bytes(sound.data)
        venue.run(f"snapshot attest book own --block {first.number} --api {venue.unix(1)}")
        lone = attest(second, b"one clerk's word", 3)
        assert restored() == sound
        attest(second, b"another book", 2)
        assert next(filter(None, map(lone.disputed_in, blocks))) == {venue.ids[2]}
        with pytest.raises(subprocess.CalledProcessError) as differing:
            venue.run(f"snapshot list book --api {archive}")
        assert f"{sound.sha256} 2/4" in differing.value.output

        # 181.5. The tape has no such block.
        attest(dataclasses.replace(second, hash="7" * 64), b"given up", 0, 1)
        assert restored() == sound

        # Honest engines differ, in two stretches of the search (181.6). Then the archive's copy is damaged.
        attest(third, b"left", 0, 1)
        with Publisher(venue.unix(0)) as publisher, Tape(archive) as copy:
            far = copy.cursor + 128
            while next(iter(copy)).number < far:
                publisher.submit(b"a busy tape has more blocks")
        attest(third, b"right", 2, 3)
        (folder / f"{attest(fourth, b'newest', 0, 1, 2).sha256}.book").write_bytes(b"damaged")
        assert restored() == sound
        (kept := folder / f"{sound.sha256}.book").unlink()
        kept.symlink_to(venue.directory / "own")
        with pytest.raises(Rejected, match="no node that was asked has it"):
            Snapshot.restore("book", archive)


def attest_at(venue: Venue, archive: str, snapshot: Snapshot, *nodes: int) -> Snapshot:
    """Returns once the archive has the attestations."""
    for node in nodes:
        with Publisher(venue.unix(node)) as publisher, Tape(archive) as copy:
            publisher.publish(snapshot.attestation)
            by = venue.ids[node], snapshot.attestation
            list(read_until(copy, lambda it: by in [(order.publisher, order.data) for order in it.orders]))  # noqa: B023
    return snapshot


def restored_by_both(venue: Venue, endpoints: str) -> bytes:
    (file := venue.directory / "restored").unlink(missing_ok=True)
    venue.run(f"snapshot restore book restored --api {endpoints}")
    assert (it := Snapshot.restore("book", endpoints)) and it.data == file.read_bytes()
    return it.data


def test_the_newest_attested_snapshot_stays_however_many_follow_it() -> None:
    """188.2."""
    with Venue(4) as venue, Tape(venue.unix(0), start=0) as tape:
        archive, folder = start_archive(venue), venue.directory / "archive/snapshots"

        def keep(data: bytes, *nodes: int, by_command: bool = False) -> None:
            block = next(iter(tape))
            snapshot = attest_at(venue, archive, Snapshot("book", block.number, block.hash, data), *nodes)
            if by_command:
                (venue.directory / "own").write_bytes(data)
                venue.run(
                    f"snapshot attest book own --block {block.number} --keep {folder} --api unix:0.sock"
                )
            else:
                snapshot.keep(folder)
                snapshot.prune(folder, venue.unix(0))

        def kept() -> set[bytes]:
            return {it.read_bytes() for it in folder.glob("*.book")}

        for by_command, attested in (False, b"first"), (True, b"second"):
            keep(attested, 0, 1)
            if not by_command:
                # As release 0.5.0 left it.
                next(folder.glob("*@*")).unlink()
            lone = [attested + b" %d" % it for it in range(10)]
            for data in lone:
                keep(data, by_command=by_command)
            assert kept() == {attested, *lone[-8:]}
            assert restored_by_both(venue, archive) == attested
        assert len(list(folder.iterdir())) == 2 * 9


@pytest.mark.parametrize("by_command", [False, True])
def test_the_first_snapshot_after_an_upgrade_is_newer_than_those_of_release_0_5_0(by_command: bool) -> None:
    """215.1."""
    with Venue(1) as venue, Tape(venue.unix(0), start=1) as tape:
        block, folder = next(iter(tape)), venue.directory / "snapshots"
        folder.mkdir()
        for digit in range(8):
            (folder / f"{'f' * 63}{digit}.book").touch()
        snapshot = Snapshot("book", block.number, block.hash, b"state")
        if by_command:
            (venue.directory / "own").write_bytes(snapshot.data)
            venue.run(f"snapshot attest book own --block {block.number} --keep {folder} --api unix:0.sock")
        else:
            snapshot.keep(folder)
            snapshot.prune(folder, venue.unix(0))
        assert (folder / f"{snapshot.sha256}.book").exists()
        assert len(list(folder.glob(f"*@{block.number - 1}+"))) == 8


def test_keep_alone_deletes_only_what_is_too_old_to_restore(tmp_path: Path) -> None:
    for block in range(0, 300_000, 10_000):
        Snapshot("book", block, "0" * 64, b"%d" % block).keep(tmp_path)
    assert {int(it.read_bytes()) for it in tmp_path.glob("*.book")} == set(range(160_000, 300_000, 10_000))


def test_an_attestation_counts_if_its_clerks_were_in_office() -> None:
    """188.8."""
    venue = Venue(3)
    venue.run("venue clerks node-0 node-1")
    venue.run("venue found")
    with venue, Tape(venue.unix(0), start=0) as tape:
        archive, folder = start_archive(venue), venue.directory / "archive/snapshots"

        def attest(data: bytes) -> None:
            block = next(iter(tape))
            attest_at(venue, archive, Snapshot("book", block.number, block.hash, data), 0, 1).keep(folder)

        venue.kill(2)
        venue.run("venue clerks node-2")
        named = [venue.ids[2]]
        wait_until(lambda: evencast.fetch_roster(None, archive).clerks == named)
        attest(b"before the handover")
        assert restored_by_both(venue, archive) == b"before the handover"
        venue.start(2)
        with Tape(archive) as copy:
            for block in copy:
                if int(get_page(f"/v1/committee/{block.number}", archive, None, None)[1]) == block.roster:
                    break
        attest(b"after it")
        assert restored_by_both(venue, archive) == b"before the handover"


@contextmanager
def without_block_0(archive: str, path: Path) -> Iterator[str]:
    """The archive, as if it had begun with block 1."""

    def carry(source: socket.socket, sink: socket.socket) -> None:
        with suppress(OSError):
            while data := source.recv(1 << 16):
                if data.endswith(_wire.tape(0)):
                    source.sendall(frame(0x40, bytes(8)) + frame(0x42, (1).to_bytes(8, "little")))
                else:
                    sink.sendall(data)
            sink.shutdown(socket.SHUT_RDWR)

    class Proxy(socketserver.BaseRequestHandler):
        def handle(self) -> None:
            with socket.socket(socket.AF_UNIX) as real, ThreadPoolExecutor() as pool:
                real.connect(archive.removeprefix("unix:"))
                pool.submit(carry, real, self.request)
                carry(self.request, real)
                with suppress(OSError):
                    real.shutdown(socket.SHUT_RDWR)

    with socketserver.ThreadingUnixStreamServer(str(path), Proxy) as server:
        threading.Thread(target=server.serve_forever, daemon=True).start()
        try:
            yield f"unix:{path}"
        finally:
            server.shutdown()


def test_restore_does_without_an_endpoint_that_is_down() -> None:
    """187.7."""
    with Venue(1) as venue, Tape(venue.unix(0), start=1) as tape:
        archive, block = start_archive(venue), next(iter(tape))
        with without_block_0(archive, venue.directory / "late.sock") as late:
            both = f"{late},unix:{venue.directory}/down.sock"
            assert Snapshot.restore("book", late) is None
            with pytest.raises(FileNotFoundError):
                Snapshot.restore("book", both)
            snapshot = attest_at(venue, archive, Snapshot("book", block.number, block.hash, b"state"), 0)
            snapshot.keep(venue.directory / "archive/snapshots")
            assert restored_by_both(venue, both) == b"state"


def test_former_clerks_count_only_for_their_term_and_a_revoked_key_not_at_all() -> None:
    found = Found({1, 2, 3, 4})
    found.benches[0], found.revoked[2] = ({5, 6, 7, 8}, range(100)), 120
    rows = [([5, 6], 99), ([5, 6], 100), ([1, 5], 50), ([1, 2], 120), ([1, 2], 121)]
    for block, (members, attested_in) in enumerate(rows, 1):
        for member in members:
            found.add(member, (block, "hash", "state"), attested_in)
    assert [it[0] for it in found.trusted(0)] == [5, 1]


def test_only_a_token_that_may_attest_can_and_it_cannot_trade() -> None:
    venue, attestation = Secure(), Snapshot("book", 0, "0" * 64, b"").attestation
    venue.run("token add attest --scope attest --config 0.toml")
    with venue:
        for token, allowed, forbidden in ("attest", attestation, b"buy"), ("publish", b"buy", attestation):
            with Publisher(venue.endpoint, **venue.as_(token)) as publisher:
                publisher.publish(allowed)
                with pytest.raises(Refused, match="forbidden"):
                    publisher.publish(forbidden)


def test_the_example_book_starts_from_the_clerks_snapshot_and_makes_the_same_trades() -> None:
    def start(name: str, node: int, *options: str) -> None:
        with (venue.directory / f"{name}.out").open("w") as out:
            command = [sys.executable, str(BOOK), f"{name}.json", "--api", venue.unix(node), *options]
            venue.processes[len(venue.processes) + 10] = subprocess.Popen(
                command, cwd=venue.directory, stdout=out
            )

    def printed(name: str) -> list[dict[str, object]]:
        return [json.loads(it) for it in (venue.directory / f"{name}.out").read_text().split("\n")[:-1]]

    with Venue(3) as venue, Publisher(venue.unix(0)) as publisher:
        archive = start_archive(venue)
        start("first", 0, "--attest", "1", "--keep", "archive/snapshots")
        start("second", 1, "--attest", "1")
        publisher.publish(b"sell 5 at 100")
        wait_until(lambda: (it := Snapshot.restore("book", archive)) is not None and b'"size": 5' in it.data)
        start("late", 2, "--archive", archive)
        wait_until(lambda: bool(printed("late")))
        publisher.publish(b"buy 2 at 101")
        wait_until(lambda: all(any(it["trades"] for it in printed(name)) for name in ("first", "late")))
        trades = [[it for it in printed(name) if it["trades"]] for name in ("first", "late")]
        assert trades[0] == trades[1] and printed("late")[0]["block"] != 0


def test_the_examples_present_a_token_and_say_when_it_will_not_do() -> None:
    venue = Secure()
    venue.run("token add maker --scope publish --config 0.toml")
    with venue:

        def start(slot: int, script: str, *words: str, **environment: str) -> "subprocess.Popen[str]":
            venue.processes[slot] = subprocess.Popen(
                [sys.executable, BOOK.with_name(script), *words],
                cwd=venue.directory,
                env=os.environ | {"EVENCAST_API": venue.unix(0)} | environment,
                stdout=subprocess.PIPE,
                stderr=subprocess.STDOUT,
                text=True,
            )
            return venue.processes[slot]

        maker = start(1, "maker.py", EVENCAST_CREDENTIAL_FILE="maker.token")
        assert maker.stdout.readline().startswith("quoting")
        book = start(2, "book.py", "book.json", "--attest", "1", "--credential-file", "read.token")
        assert '"block": 0' in book.stdout.readline()
        assert any("attestation failed" in it and "forbidden" in it for it in islice(book.stdout, 400))
        stranger = start(3, "book.py", "other.json")
        assert stranger.stdout.read().splitlines() == ["the node closed the connection: unauthorized"]


def test_usage_names_the_heavy_firm_and_its_share() -> None:
    venue = Venue(3)
    venue.name_firm(0, 1)
    venue.run("venue share node-1 4")
    venue.run(f"venue provider {venue.run('keygen provider.key')} 192.0.2.0/24")
    with venue, Publisher(venue.unix(1)) as heavy, Publisher(venue.unix(2)) as light:

        def usage(node: int, options: str = "") -> str:
            """Each node reports its own last two seconds, so orders must flow while it is asked."""
            for publisher in *[heavy] * 9, light:
                publisher.submit(b"x" * 1000)
            return venue.run(f"usage {options} --api {venue.unix(node)}")

        def are_ranked() -> bool:
            firms = json.loads(usage(2, "--json"))
            named = [(it["name"], it["share"]) for it in firms]
            return named == [("node-0", 4), ("node-2", 1)] and 0.8 < firms[0]["part"] < 0.97

        def is_in_the_table() -> bool:
            rows = [line.split() for line in usage(0).splitlines()[1:]]
            if not any(80 < int(part.removesuffix("%")) < 97 for *_, part, _ in rows):
                return False
            assert [(name, share) for _, name, *_, share in rows] == [("node-0", "4"), ("node-2", "1")]
            return True

        wait_until(are_ranked)
        wait_until(is_in_the_table)
        metrics = get_page("/metrics", venue.unix(2), None)[1]
        assert f'evencast_firm_orders_per_second{{firm="{venue.ids[0]}",name="node-0"}}' in metrics
        sequence = heavy.publish(b"evidence")
        batch = evencast.fetch_batch(venue.ids[1], sequence, venue.unix(1))
        evencast.verify_batch(batch, venue.directory / "venue.toml")


def test_every_node_tells_of_a_barred_member_once_in_the_same_block(tmp_path: Path) -> None:
    (matrix := tmp_path / "city.csv").write_text(",East,West\nEast,0,1\nWest,1,0\n")
    words = f"lab up --nodes 7 --listed --attack equivocate --dir {tmp_path}/lab --rtt-matrix {matrix}"
    with subprocess.Popen([BINARY, *words.split()], stdout=subprocess.PIPE) as lab:
        try:
            assert any(b"The venue is ready" in line for line in lab.stdout or ())
            nodes = json.loads((tmp_path / "lab/lab.json").read_text())["nodes"]
            [cheat], honest = (
                [it for it in nodes if it["colluder"]],
                [it for it in nodes if not it["colluder"]],
            )
            with Publisher(cheat["api"]) as publisher:

                def is_barred() -> bool:
                    publisher.submit(b"buy")
                    return bool(publisher.health and publisher.health.refusal == "barred")

                wait_until(is_barred)
            with Tape(honest[0]["api"], start=1) as tape:
                block = next(it for it in tape if it.changes)
            assert block.changes == [MemberChange(cheat["id"], ChangeKind.BARRED, cheat["id"])]
            for node in honest[1:]:
                with Tape(node["api"], start=block.number) as tape:
                    assert [it.changes for it in islice(tape, 3)] == [block.changes, [], []]
        finally:
            lab.terminate()


def test_a_members_attestations_displace_only_its_own() -> None:
    found = Found({1, 2, 3, 4})
    for member, blocks in (1, [1]), (2, [1]), (4, range(1, 9000)), (5, range(9000, 20_000)):
        for block in blocks:
            found.add(member, (block, "hash", "state"), block + 1)
    assert (set(found.by_claim()[1, "hash", "state"]), len(found.by_claim())) == ({1, 2}, 1 + 1024)
