"""A pipe's quotes age while `evencast publish` holds them. The node is a stand-in."""

import json
import subprocess
import time

from stand_in import stand_in
from venue import BINARY


def publish(node, *options):
    words = [BINARY, "publish", "--api", node.endpoint, "--json", *options]
    return subprocess.Popen(words, stdin=subprocess.PIPE, stdout=subprocess.PIPE)


def test_the_rate_is_not_spent_on_quotes_that_have_waited_long():
    with stand_in() as node, publish(node, "--rate=1", "--expires-in=3") as command:
        told = command.communicate(b"quote\n" * 3)[0].splitlines()
    assert [json.loads(line)["type"] for line in told].count("not_sent") > 0


def test_quotes_age_while_the_command_connects():
    with stand_in() as node:
        node.greets.clear()
        with publish(node, "--expires-in=0.1") as command:
            # That is more than a pipe holds, so the first has been read when the write ends.
            command.stdin.write(b"first\n" + (b"x" * 4000 + b"\n") * 300)
            time.sleep(0.1)
            node.greets.set()
            told = command.communicate()[0].splitlines()
    assert json.loads(told[0])["type"] == "not_sent"
