"""The JavaScript library in Chromium, which slows a hidden tab's timers and holds connections back."""

import time

import pytest
from browser import Browser
from every_client import Page
from secure import Secure, wait_until
from test_every_writer import both, confirm, firm, pause, resume
from venue import PATIENCE_S, Venue, spare_address

from evencast import Publisher

# The median time between the ticks of the library's timer, or of a plain one, which asks for 20 ms.
PACE = """
const plain = (ms, tick) => clearInterval.bind(null, setInterval(tick, ms));
const [every, times] = [isPlain ? plain : (await import("/clients/javascript/runtime.js")).every, []];
let stop;
await new Promise((done) => (stop = every(20, () => times.push(performance.now()) === 6 && done())));
stop();
return times.slice(1).map((it, at) => it - times[at]).sort((a, b) => a - b)[2];
"""
DIALS = """
globalThis.dials = [];
globalThis.WebSocket = class extends WebSocket {
  constructor(url, protocols) {
    super(url, protocols);
    const dial = dials[dials.push({ url }) - 1];
    for (const end of ["message", "close"]) this.addEventListener(end, () => (dial[end] = true));
  }
};
"""


@pytest.fixture(scope="module")
def browser():
    with Browser() as it:
        yield it


def hide(tab):
    tab.browser.open()
    wait_until(lambda: tab.run(PACE, isPlain=True) > 900)


def test_a_writers_timer_keeps_its_pace_in_a_hidden_tab(browser):
    """210.6. Each page's policy allows only one kind of worker."""
    for tab in [browser.open(f"/clients/?workers={it}") for it in ("'self'", "blob:")]:
        hide(tab)
        assert tab.run(PACE, isPlain=False) < 500


def test_a_page_fails_over_with_no_new_connection(browser):
    """210.5."""
    browser.let_in(venue := firm())
    with venue:
        (tab := browser.open()).run(DIALS)
        confirm(writer := Page(venue).in_(tab).writer(both(venue)), "first")
        wait_until(lambda: tab.run("return dials.filter((it) => it.message && !it.close).length") == 2)
        dialled = tab.run("return dials.length")
        venue.kill(0), confirm(writer, "second")
        assert not any(venue.tcp(1) in it["url"] for it in tab.run("return dials")[dialled:])
        writer.finish()


def test_a_page_is_told_why_it_cannot_connect(browser):
    """210.8."""
    with Secure(2) as venue:
        for endpoint, cause in [
            (spare_address(), "it is down, or this page's"),
            (venue.endpoint, "does not trust its certificate"),
            (venue.tcp(1), "runs, but refuses this page: its allowed_origins"),
        ]:
            assert cause in Page(venue).in_(browser.open()).tape([endpoint]).complaint()


def test_the_page_shows_the_book(browser):
    browser.let_in(venue := Venue(1))
    venue.run("token add page --scope read,publish --config 0.toml")
    with venue.asking("page"), Publisher(venue.unix(0), credential=venue.token("page")) as publisher:
        tab = browser.open(f"/examples/book/book.html#api=ws://{venue.tcp(0)}&token={venue.token('page')}")
        for order in b"sell 5 at 100", b"buy 2 at 101", b"buy 7 at 98":
            publisher.publish(order, timeout_s=PATIENCE_S)

        def shows_the_book():
            shown = tab.run("return [...document.querySelectorAll('td')].map((it) => it.textContent)")
            return shown[:4] + shown[5:] == ["98", "7", "100", "3", "100", "2"]

        wait_until(shows_the_book)


@pytest.mark.slow
@pytest.mark.parametrize("fault", ["kill", "freeze"])
def test_a_hidden_page_fails_over_within_the_default_lease_after_a_minute_of_redialling(fault):
    """210.5 and 210.6. A lease of 1 s needs a quiet machine."""
    venue = Venue(5)
    venue.run("venue clerks node-2 node-3")
    venue.name_firm(0, 1)
    with Browser() as browser:
        browser.let_in(venue)
        with venue:
            page = Page(venue).in_(tab := browser.open())
            page.tape(4).next("block"), venue.kill(4), hide(tab), time.sleep(60)
            for trial in range(4):
                confirm(writer := page.writer(both(venue), lease_s=1), "first")
                # Its spare connection is held back too.
                time.sleep(6 + trial / 4)
                [node] = {venue.ids.index(it["publisher"]) for it in confirm(writer, "second")}
                venue.kill(node) if fault == "kill" else pause(venue.processes[node])
                time.sleep(3), confirm(writer, "third"), writer.finish()
                venue.start(node) if fault == "kill" else resume(venue.processes[node])
                venue.await_ready(node)
