#!/usr/bin/env python3
"""Bug 94.1: behind a proxy with a name for each node, `status` answers for another node.

With CONTROL=1, the proxy has a port for each node. It needs nginx on the PATH.
Not in CI: CI has no nginx.
"""

import subprocess
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "core_finds"))
import rig
from rig import BINARY, CONTROL

rig.found(4)
Path("hosts").write_text("127.0.0.1 localhost n1.example n2.example\n")
rig.sh(
    "mount --bind hosts /etc/hosts && openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes"
    " -subj /CN=n1.example -addext subjectAltName=DNS:n1.example,DNS:n2.example"
    " -keyout api.key -out api.crt 2> /dev/null"
)
ports = {1: 8443, 2: 8444 if CONTROL else 8443}
lines = ["access_log off;", "ssl_certificate api.crt;", "ssl_certificate_key api.key;"]
lines += [f"{it}_temp_path /run/w;" for it in ("client_body", "proxy", "fastcgi", "uwsgi", "scgi")]
lines += [
    f"server {{ listen 127.0.0.1:{port} ssl; server_name n{n}.example;"
    f" location / {{ proxy_pass http://unix:/run/w/{n}.sock; }} }}"
    for n, port in ports.items()
]
Path("nginx.conf").write_text(
    f"master_process off; user root; pid /run/w/pid; events {{}} http {{ {' '.join(lines)} }}"
)
rig.sh("nginx -e /run/w/nginx.log -c /run/w/nginx.conf")


def status_of(n):
    words = [BINARY, "status", "--api", f"tls:n{n}.example:{ports[n]}", "--ca-file", "api.crt"]
    return subprocess.run(words, capture_output=True, text=True)


rig.start(1, 2, 3, 4)
rig.need(rig.ready(1, 2, 3, 4) and status_of(1).stdout.startswith("node 1"), "an answer through the proxy")
rig.kill(2)
answer = status_of(2)
rig.end(
    answer.returncode != 1, f"for the dead node 2 it exits with {answer.returncode}: {answer.stdout[:90]!r}"
)
