"""Chromium, headless, with the repository as its site."""

import json
import queue
import subprocess
import tempfile
import threading
from contextlib import ExitStack, suppress
from functools import partial
from http.server import SimpleHTTPRequestHandler, ThreadingHTTPServer
from itertools import count
from pathlib import Path
from urllib.parse import unquote

from programs import Failed, Told
from secure import wait_until
from venue import PATIENCE_S, ROOT
from websockets.exceptions import ConnectionClosed
from websockets.sync.client import connect

# It may look up no name, so it reaches nothing beyond this host.
COMMAND = [
    *["chromium", "--headless", "--no-sandbox", "--no-first-run", "--no-proxy-server"],
    *["--disable-background-networking", "--disable-component-update", "--remote-debugging-port=0"],
    "--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.*",
]
STEP = """
const { take } = await import("/clients/python/tests/one_step.mjs");
const lines = new ReadableStream({ start: (it) => (globalThis[name] = it) })[Symbol.asyncIterator]();
const print = (line) => tell(JSON.stringify([name, "line", line]));
const end = (error) => tell(JSON.stringify([name, "end", error ? error.message : ""]));
take(access, step, lines, print).then(end, end);
"""


class Site(SimpleHTTPRequestHandler):
    def end_headers(self):
        if workers := self.path.partition("?workers=")[2]:
            self.send_header("Content-Security-Policy", f"worker-src {unquote(workers)}")
        super().end_headers()

    def log_message(self, *_):
        pass


class Browser:
    def __enter__(self):
        with ExitStack() as stack:
            server = stack.enter_context(ThreadingHTTPServer(("127.0.0.1", 0), partial(Site, directory=ROOT)))
            threading.Thread(target=server.serve_forever, daemon=True).start()
            stack.callback(server.shutdown)
            profile = stack.enter_context(tempfile.TemporaryDirectory(ignore_cleanup_errors=True))
            command = [*COMMAND, f"--user-data-dir={profile}"]
            stack.callback(
                stack.enter_context(subprocess.Popen(command, stderr=subprocess.DEVNULL)).terminate
            )
            file = Path(profile, "DevToolsActivePort")
            wait_until(lambda: file.exists() and len(file.read_text().split()) == 2)
            url = "ws://127.0.0.1:{}{}".format(*file.read_text().split())
            self.tools = stack.enter_context(connect(url, proxy=None, max_size=None))
            self.origin, self.stack = f"http://127.0.0.1:{server.server_port}", stack.pop_all()
        self.numbers, self.answers, self.programs = count(1), {}, {}
        threading.Thread(target=self._read, daemon=True).start()
        return self

    def __exit__(self, *_):
        self.stack.close()

    def _read(self):
        with suppress(ConnectionClosed):
            for it in map(json.loads, self.tools):
                if "id" in it:
                    self.answers.pop(it["id"]).put(it)
                elif it["method"] == "Runtime.bindingCalled":
                    name, kind, text = json.loads(it["params"]["payload"])
                    self.programs[name].lines.put(text if kind == "line" else Failed(text))

    def call(self, method, session=None, **params):
        answer = self.answers[(id := next(self.numbers))] = queue.SimpleQueue()
        message = {"id": id, "method": method, "params": params} | ({"sessionId": session} if session else {})
        self.tools.send(json.dumps(message))
        return answer.get(timeout=PATIENCE_S)

    def let_in(self, venue):
        """Call it before the nodes start."""
        for node in range(len(venue.ids)):
            config = venue.directory / f"{node}.toml"
            config.write_text(
                config.read_text().replace("[api]\n", f'[api]\nallowed_origins = ["{self.origin}"]\n')
            )

    def open(self, path="/clients/"):
        """A new tab, which comes to the front and so hides the others."""
        return Tab(self, self.origin + path)


class Tab:
    def __init__(self, browser, url):
        self.browser, self.id = browser, browser.call("Target.createTarget", url=url)["result"]["targetId"]
        self.session = browser.call("Target.attachToTarget", targetId=self.id, flatten=True)["result"][
            "sessionId"
        ]
        wait_until(lambda: "complete" in str(self._evaluate("location.port && document.readyState")))
        (
            browser.call("Runtime.enable", self.session),
            browser.call("Runtime.addBinding", self.session, name="tell"),
        )

    def _evaluate(self, expression):
        terms = {"expression": expression, "awaitPromise": True, "returnByValue": True}
        return self.browser.call("Runtime.evaluate", self.session, **terms)

    def run(self, body, **values):
        """The body of an async function, which has the values by their names."""
        function = f"async ({{{','.join(values)}}}) => {{ {body} }}"
        answer = self._evaluate(f"({function})({json.dumps(values)})")["result"]
        assert "exceptionDetails" not in answer, answer
        return answer["result"].get("value")


class InPage(Told):
    """A step of the JavaScript library, with the face of a `Program`."""

    def __init__(self, tab, access, step):
        super().__init__()
        self.tab, self.key = tab, f"program{next(tab.browser.numbers)}"
        tab.browser.programs[self.key] = self
        tab.run(STEP, name=self.key, access=access, step=step)

    def send(self, *texts):
        self.tab.run("texts.forEach((it) => globalThis[name].enqueue(it))", name=self.key, texts=texts)

    def finish(self):
        self.tab.run("globalThis[name].close()", name=self.key)
        assert not self.complaint()

    def kill(self):
        self.tab.browser.call("Target.closeTarget", targetId=self.tab.id)
