#!/usr/bin/env python3
"""Bug 94.5: the packaged Prometheus config cannot scrape a node that has the manual's certificate.

With CONTROL=1, the certificate also names 127.0.0.1. It needs prometheus and openssl.
"""

import json
import re
import subprocess
import sys
import urllib.request
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "core_finds"))
import rig
from rig import CONTROL, ec

ROOT = Path(__file__).parents[3]
rig.found(1)
command = re.search(r"openssl req.*?api\.crt", (ROOT / "docs/running-a-node.md").read_text(), re.DOTALL)[0]
rig.sh((command.replace("DNS:", "IP:127.0.0.1,DNS:") if CONTROL else command) + " 2> /dev/null")
tls = '.sock", "tls:127.0.0.1:7443"]\ntls_certificate_file = "api.crt"\ntls_key_file = "api.key"'
Path("1.toml").write_text(Path("1.toml").read_text().replace('.sock"]', tls))
ec("token", "add", "prometheus", "--scope", "metrics", "--config", "1.toml")
rig.sh(f"cp {ROOT}/packaging/prometheus.yml {ROOT}/packaging/alerts.yml .")
rig.start(1)
rig.need(rig.until(Path("1.sock").exists, 30), "a start")
subprocess.Popen(
    [
        "prometheus",
        "--config.file=prometheus.yml",
        "--storage.tsdb.path=series",
        "--web.listen-address=127.0.0.1:9090",
    ],
    stderr=subprocess.DEVNULL,
)


def scraped():
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    try:
        targets = json.load(opener.open("http://127.0.0.1:9090/api/v1/targets"))["data"]["activeTargets"]
    except OSError:
        return None
    return next((it for it in targets if it["health"] != "unknown"), None)


rig.need(target := rig.until(scraped, 40), "a first scrape")
rig.end(target["health"] != "up", target["lastError"] or "the node is up")
