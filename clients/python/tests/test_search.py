"""When a search for another endpoint begins."""

from venue import PATIENCE_S

from evencast._connection import Fitness, Target
from evencast._endpoints import Nodes


def test_the_next_endpoint_is_dialled_at_once_when_a_node_that_calls_itself_fit_hangs(tmp_path):
    nodes = Nodes(Target(f"unix:{tmp_path}/a,unix:{tmp_path}/b", None, PATIENCE_S), venue="venue")
    nodes.distrust()
    nodes.find_instead(Fitness.FIT)
    assert any(it.attempt or it.is_heard for it in nodes._slots)
    nodes.stop_searching()
