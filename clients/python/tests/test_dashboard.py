"""The shipped Prometheus config, alerts and dashboard, with a real Prometheus that scrapes a real node."""

import json
import math
import shutil
import subprocess
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from urllib.parse import urlencode

from secure import Secure, wait_until
from venue import ROOT, spare_address

from evencast import Publisher
from evencast._connection import get_page

PACKAGING = ROOT / "packaging"
# Loopback has no clock with a known bound.
UNKNOWN_HERE = "evencast_spread_seconds"


@contextmanager
def prometheus(venue: Secure) -> Iterator[Callable[[str], list[float]]]:
    """Gives a function that returns a query's values, as Grafana would ask for them."""
    config = (PACKAGING / "prometheus.yml").read_text()
    targets = json.dumps([venue.tcp(0), venue.start_archive()])
    config = config.replace('["127.0.0.1:7443"]', targets).replace("10s", "1s")
    (venue.directory / "prometheus.yml").write_text(config.replace("prometheus.token", "metrics.token"))
    shutil.copy(PACKAGING / "alerts.yml", venue.directory)
    address = spare_address()

    def ask(query: str) -> list[float]:
        query = query.replace("$instance", ".+").replace("$__rate_interval", "5m")
        try:
            status, body = get_page("/api/v1/query?" + urlencode({"query": query}), address, None)
        except OSError:
            return []
        assert status in (200, 503), f"{query}: {body}"
        return [float(it["value"][1]) for it in json.loads(body)["data"]["result"]] if status == 200 else []

    command = ["prometheus", "--config.file=prometheus.yml", "--storage.tsdb.path=series"]
    with subprocess.Popen([*command, f"--web.listen-address={address}"], cwd=venue.directory) as process:
        try:
            yield ask
        finally:
            process.kill()


def test_every_query_of_the_dashboard_gives_a_number_and_the_numbers_follow_the_venue() -> None:
    panels = json.loads((PACKAGING / "dashboard.json").read_text())["panels"]
    queries = {panel["title"]: [target["expr"] for target in panel["targets"]] for panel in panels}
    began = time.time()
    with Secure(4) as venue, prometheus(venue) as ask:
        wait_until(lambda: ask(*queries["Clerks to spare"]) == [1] and ask(*queries["Roster"]) == [0, 0])
        with Publisher(venue.endpoint, **venue.as_("publish")) as publisher:
            for pending in [publisher.submit(b"buy") for _ in range(50)]:
                pending.confirmed()
        wait_until(lambda: ask("evencast_time_to_final_seconds_count") == [50])
        assert 0 < ask("evencast_time_to_final_seconds_sum")[0] / 50 < time.time() - began
        for query in (query for panel in queries.values() for query in panel):
            print(query)
            wait_until(
                lambda query=query: any(UNKNOWN_HERE in query or math.isfinite(it) for it in ask(query))
            )
        for query in queries["Oldest order held"]:
            assert 0 < ask(f"max({query})")[0] < time.time() - began
        assert ask(f'max(evencast_build_info{{version="{venue.run("--version").split()[-1]}"}})') == [1]

        venue.kill(3)
        venue.run("venue found")
        wait_until(lambda: ask(*queries["Clerks to spare"]) == [0] and 1 in ask(*queries["Roster"]))
        wait_until(lambda: ask('ALERTS{alertname="EvencastNoClerkToSpare"}'))


def test_the_alerts_fire_when_they_should() -> None:
    subprocess.run(["promtool", "test", "rules", PACKAGING / "alerts.test.yml"], check=True)
