"""Slow disks, slow links, clocks that drift, and the largest fleet."""
from pathlib import Path
from time import monotonic as now, sleep

from cluster import Failure, shell, until
from partitions import COLD, NET, flowing, others, settle, storm

SLOW_SYNC = 0.1  # what bad_disk.c adds to each fsync
LIBRARIES = {"bad_disk": "crates/testbed/src/disk/bad_disk.c", "bad_clock": "scripts/bad_clock.c"}


def preload(run, cluster, library, settings):
    """Restarts the nodes of {name: environment} with one of LIBRARIES."""
    built = cluster.root / f"{library}.so"
    shell("cc", "-O2", "-shared", "-fPIC", "-o", built, Path(__file__).resolve().parents[2] / LIBRARIES[library], "-ldl")
    for zone in "abc":
        names = [name for name in run.zone(zone) if name in settings]
        cluster.environments |= {name: {"LD_PRELOAD": built, **settings[name]} for name in names}
        cluster.kill(*names)
        settle(run)


def slow_down(cluster, *names):
    """Makes these disks the slow ones."""
    for name in cluster.names("storage"):
        flag = cluster.data_dir(name).with_suffix(".slow")
        flag.touch() if name in names else flag.unlink(missing_ok=True)
    return cluster.note("slow disk" if names else "no slow disk", *names)


def timed(run, kind, delay, seconds=5):
    """Commits must go on, and all wait for `delay` (delayed) or not (prompt)."""
    start = now()
    flowing(run, seconds)
    run.window(kind, start, now(), delay=delay)


def fail_over(run, cluster, fault):
    run.await_writes(fault(writer := cluster.writer()), slow=True)
    cluster.resume(writer) if fault == cluster.pause else cluster.start(writer)


def slow_disks(run, cluster):
    """Commits must not wait for two slow disks, and must wait for a third."""
    preload(run, cluster, "bad_disk", dict.fromkeys(cluster.names("storage"), {}))
    run.add_bulk(10000, think=0.5)
    for count in 2, 3, 6:
        slow_down(cluster, *run.storage()[:count])
        timed(run, "prompt" if count == 2 else "delayed", SLOW_SYNC)
        for fault in cluster.kill, cluster.pause:
            fail_over(run, cluster, fault)
            run.await_reads()
    slow_down(cluster)
    settle(run)


def slow_disk_drained(run, cluster):
    """A disk that stays slow loses its segments, and neither that nor a repair beside it holds commits up."""
    def segments():
        return next(node.get("segments") for node in cluster.status()["nodes"] if node["name"] == slow)

    preload(run, cluster, "bad_disk", dict.fromkeys(cluster.names("storage"), {}))
    run.add_bulk(30000, think=0.3)
    slow = run.storage()[0]
    start = slow_down(cluster, slow)
    cluster.kill(next(name for name in run.storage() if name not in run.zone(cluster.nodes[slow]["zone"])))
    if not until(lambda: segments() == 0, 4 * run.deadline):
        raise Failure(f"after {4 * run.deadline:g} s on a slow disk, {slow} still has {segments()} segments")
    run.window("flowing", start, now())
    run.window("prompt", start, now(), delay=SLOW_SYNC)
    fail_over(run, cluster, cluster.kill)
    slow_down(cluster)
    settle(run)


def slow_links(run, cluster):
    """Commits must not wait for two distant copies, and must wait for a third. A distant replica is right or refuses."""
    for count in 2, 3:
        cluster.delay(run.storage()[:count], 0.05)
        timed(run, "prompt" if count == 2 else "delayed", 0.1)
        fail_over(run, cluster, cluster.kill)
        settle(run)
    for seconds in 0.3, 0.7:
        flowing(run, 6, cluster.delay([run.replica()], seconds), steady_writer=True)
        settle(run)
    cluster.delay([cluster.writer()], 0.4)  # longer than its lease, so that it cannot serve
    sleep(8)
    settle(run)
    for zone in "ab":
        cluster.delay(run.zone(zone), 0.02)
    for fault in cluster.kill, cluster.pause:
        fail_over(run, cluster, fault)
        flowing(run, 3)
    settle(run)


def drifting_clocks(run, cluster):
    """Database nodes' clocks differ by up to a sixth. No answer rests on a storage node's, so those are far worse."""
    draw, databases = run.random, cluster.names("replica")
    rates = dict(zip(databases, draw.sample([0.92, 0.92, 1.08], 3))) | {name: draw.choice([0.5, 0.9, 1.1, 2]) for name in cluster.names("storage")}
    preload(run, cluster, "bad_clock", {name: {"CLOCK_RATE": rate, "CLOCK_SHIFT": draw.randint(-10**8, 10**8)} for name, rate in rates.items()})
    for name in databases * 2:  # each lease runs out unseen, with readers on both sides
        if cluster.writer() != name:
            cluster.call("switchover", "--to", name, wait=run.deadline)
            run.recover()
        side = [name, *[run.replica()] * draw.randrange(2)]
        run.await_writes(cluster.cut(side, others(cluster, *side), how=draw.choice(["drop_all", "refuse"])))
        sleep(1.5)
        settle(run)
    run.seconds /= 3
    storm(run, cluster)


def fifteen_replicas(run, cluster):
    """A zone's replicas are cut off from the other nodes, and then comes a storm."""
    zone = [name for name in run.zone(cluster.nodes[run.replica()]["zone"]) if name in run.load.dsns and name != cluster.writer()]
    flowing(run, 4, cluster.cut(zone))
    settle(run)
    run.seconds /= 2
    storm(run, cluster)


SCENARIOS = {
    "slow-disks": (slow_disks, 6, NET, *COLD), "slow-disk-drained": (slow_disk_drained, 9, NET, *COLD, "--slow-grace-s=5", "--repair-grace-s=3"),
    "slow-links": (slow_links, 6, NET), "drifting-clocks": (drifting_clocks, 6, NET),
    "fifteen-replicas": (fifteen_replicas, 12, NET, "--replicas=15", "--fan-out=relays", "--cache-mb=64", "--journal-mb=32", "--threads=2"),
}
