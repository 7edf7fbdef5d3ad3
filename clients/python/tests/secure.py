"""A venue of real nodes, with tokens and TLS."""

import signal
import ssl
import subprocess
import time
from collections.abc import Callable
from contextlib import suppress
from typing import Any

from venue import PATIENCE_S, Venue, spare_address
from websockets.sync.client import ClientConnection, connect

from evencast import Publisher, Rejected
from evencast._connection import get_page

SCOPES = ("metrics", "read", "publish")


class Secure(Venue):
    """The TCP port of node 0 speaks TLS. Each scope has a token of its name there."""

    def __init__(self, nodes: int = 1) -> None:
        super().__init__(nodes)
        self.endpoint = f"tls:{self.tcp(0)}"
        self.certify("api")
        (self.directory / "0.toml").unlink()
        self.run(
            f"config 0.toml --key-file 0.key --data-dir 0 --listen unix:0.sock --listen {self.endpoint} "
            "--tls-certificate-file api.crt --tls-key-file api.key"
        )
        for scope in SCOPES:
            self.run(f"token add {scope} --scope {scope} --config 0.toml")

    def start_archive(self) -> str:
        """It follows node 0 over TLS, and shows the same certificate and takes the same tokens."""
        address, node = spare_address(), (self.directory / "0.toml").read_text()
        api = node[node.index("[api]") : node.index("[log]")]
        (self.directory / "archive.toml").write_text(
            'version = 1\nvenue_file = "venue.toml"\ndata_dir = "archive"\n'
            f'[[source]]\napi = "{self.endpoint}"\ncredential_file = "read.token"\nca_file = "api.crt"\n'
            + api.replace(self.tcp(0), address).replace("0.sock", "archive.sock")
        )
        self.launch(len(self.ids), "archive", "archive")
        return address

    def certify(self, name: str, host: str | None = None) -> None:
        command = (
            "openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -subj /CN=node "
            f"-addext subjectAltName=IP:{host or self.tcp(0).split(':')[0]} "
            f"-days 10 -keyout {name}.key -out {name}.crt"
        )
        subprocess.run(command.split(), cwd=self.directory, check=True, capture_output=True)

    def as_(self, token: str) -> dict[str, Any]:
        file = self.directory / ("0.credential" if token == "operator" else f"{token}.token")
        return {"credential": file.read_text(), "ca_file": self.directory / "api.crt"}

    def await_ready(self, node: int) -> None:
        if node > 0:
            return super().await_ready(node)
        with Publisher(self.endpoint, silence_limit_s=PATIENCE_S, **self.as_("publish")) as publisher:
            assert publisher.wait_ready(PATIENCE_S)

    def page(self, path: str, token: str) -> tuple[int, str]:
        return get_page(path, self.endpoint, **self.as_(token))

    def stream(self, token: str, address: str = "") -> ClientConnection:
        return connect(
            f"wss://{address or self.tcp(0)}/v1/stream",
            ssl=ssl.create_default_context(cafile=self.directory / "api.crt"),
            additional_headers={"Authorization": f"Bearer {self.as_(token)['credential'].strip()}"},
            proxy=None,
        )

    def command(self, words: str, token: str, ca_file: str = "api.crt", api: str = "") -> tuple[int, str]:
        words += f" --api {api or self.endpoint} --credential-file {token}.token --ca-file {ca_file}"
        done = subprocess.run(
            [self.binary, *words.split()],
            cwd=self.directory,
            capture_output=True,
            text=True,
            timeout=PATIENCE_S,
        )
        return done.returncode, done.stdout + done.stderr

    def reload(self, is_done: Callable[[], object]) -> None:
        self.processes[0].send_signal(signal.SIGHUP)
        wait_until(is_done)


def wait_until(is_done: Callable[[], object]) -> None:
    deadline = time.monotonic() + PATIENCE_S
    while time.monotonic() < deadline:
        with suppress(Rejected):
            if is_done():
                return
        time.sleep(0.05)
    raise TimeoutError
