"""Statements that run in the background, and a cluster in which commits can be stalled while reads go on."""
import threading
import time

from rig import Answer, Cluster, Json, Session

SMALL = dict(threads=2, storage_cache_mb=16)
ONE_GROUP_IN_USE = dict(storage_nodes=12, groups=32, stripe_groups=1, journal_mb=8) | SMALL


class Background:
    """Sends a statement, and gives it `seconds` to end. `answer` is None for as long as it waits."""

    def __init__(self, session: Session, sql: str, seconds: float = 1.0) -> None:
        self.answer: Answer | None = None
        self.thread = threading.Thread(target=lambda: setattr(self, "answer", session(sql)), daemon=True)
        self.thread.start()
        self.wait(seconds)

    def wait(self, seconds: float = 60) -> Answer | None:
        self.thread.join(seconds)
        return self.answer


def nodes_with_the_pages(cluster: Cluster) -> list[Json]:
    """The six nodes of the one group that is in use, told by what they write during a load.

    Without three of them commits wait, while another group still confirms the writer, so that reads go on.
    """
    def written(node: Json) -> int:
        return int(open(f"/proc/{node['pid']}/io").read().split("wchar:")[1].split()[0])
    time.sleep(1)
    before = [(node, written(node)) for node in cluster.nodes("storage")]
    cluster.session().must("CREATE TABLE ballast AS SELECT g, md5(g::text) FROM generate_series(1, 60000) g")
    time.sleep(0.5)
    return [node for node, _ in sorted(before, key=lambda pair: pair[1] - written(pair[0]))[:6]]
