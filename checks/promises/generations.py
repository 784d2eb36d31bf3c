"""Changes of voters, which enough of the former ones must witness, so that old metadata is refused."""
import shutil
from time import monotonic as now
from time import sleep
from typing import TYPE_CHECKING

from cluster import Cluster, Failure, Networked, until
from partitions import NET, others, settle

if TYPE_CHECKING:
    from scenarios import Run


def await_advice(run: "Run", words: str) -> None:
    if not until(lambda: words in str(run.cluster.status()["problems"]), 2 * run.deadline):
        raise Failure(f"status does not say {words!r}: {run.cluster.status()['problems']}")


def is_tied(cluster: Cluster) -> bool:
    """Whether no group has more than three copies, so that none can witness a change of voters."""
    return not any(groups and int(copies) > 3 for copies, groups in cluster.status()["groups"]["by_copies"].items())


def break_tie(run: "Run", cluster: Cluster, since: float, dead: str) -> float:
    """The volume must have stayed closed, and `status` must ask for `declare-lost`. Returns when that was run."""
    await_advice(run, "`ledgerline declare-lost")
    run.window("closed", since, now(), writable=cluster.status()["writable"])
    cluster.empty_disk(dead)  # so that the word is true
    declared = cluster.note("declare lost")
    cluster.call("declare-lost", dead, wait=run.deadline)
    return declared


def declare_lost(run: "Run", cluster: Cluster) -> None:
    """Three of six nodes are lost. A new node alone must not resume commits: the other three could do the same on a clone of the store."""
    lost = ["store-b1", "store-c1", "store-c2"]
    held = run.load.arm(cluster.writer(), commits=3)
    killed = cluster.kill(*lost)
    cluster.call("add", "storage", "--zone", "b", wait=run.deadline)
    cluster.list_nodes()
    await_advice(run, "`ledgerline declare-lost")
    held()
    sleep(run.hold)
    declared = cluster.note("declare lost")
    run.window("no-quorum", killed, declared)
    cluster.call("declare-lost", lost[0], wait=run.deadline)
    run.await_writes(declared, slow=True)
    cluster.empty_disk(lost[0])
    settle(run)


def voters(cluster: Cluster) -> list[str]:
    return [node["name"] for node in cluster.status()["nodes"] if node.get("segments")]


def replace(run: "Run", cluster: Networked, name: str) -> None:
    cluster.cut([name], how="refuse")  # so that nothing waits for it in a socket
    if not until(lambda: name not in voters(cluster) and cluster.repaired(), 4 * run.deadline):
        raise Failure(f"{name} was not replaced")


def replaced_nodes_return(run: "Run", cluster: Networked) -> None:
    """Three voters are cut off and replaced in turn. They return, with a spare, to metadata from before that.

    That metadata must have one group, or so few nodes would open nothing anyway. With a third node in each zone a volume gains more."""
    etcd, first = cluster.names("meta"), voters(cluster)
    if len(first) != 6 or cluster.status()["groups"]["total"] != 1:
        raise Failure(f"the volume is not one group on six nodes: {cluster.status()['headline']}")
    replaced = [next(name for name in run.zone(zone) if name in first) for zone in "abc"]
    spare = run.random.choice(cluster.late)
    cluster.pause(*etcd)
    for name in etcd:
        shutil.copytree(cluster.data_dir(name), cluster.root / f"old-{name}")
    cluster.resume(*etcd)
    cluster.cut(replaced[:1], how="refuse")  # so that it hears of no change at all
    cluster.enlist(*cluster.late)
    cluster.start(*(name for name in cluster.late if name != spare))
    for name in replaced:
        replace(run, cluster, name)
    run.await_writes(now())
    killed = cluster.kill(*others(cluster, *replaced, spare))
    for name in etcd:
        shutil.copytree(cluster.data_dir(name), cluster.root / f"current-{name}")
        cluster.old_disk(name)
    cluster.mend()
    cluster.start(*etcd, spare, *run.load.dsns)
    await_advice(run, "old copy")
    run.stay_closed(killed)
    cluster.kill(*etcd, *run.load.dsns)
    for name in etcd:
        (cluster.root / f"current-{name}").rename(cluster.root / f"old-{name}")
        cluster.old_disk(name)
    settle(run)


SCENARIOS = {
    "declare-lost": (declare_lost, 6, "--groups=40"),
    "replaced-nodes-return": (replaced_nodes_return, 12, NET, "--groups=1", "--founders=6", "--repair-grace-s=2"),
}
