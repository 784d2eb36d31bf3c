"""Disks that are put back to old copies, where one rule alone keeps the volume from opening without commits."""
import shutil
from time import monotonic as now, sleep
from typing import TYPE_CHECKING

from cluster import Networked
from partitions import NET, others, settle

if TYPE_CHECKING:
    from scenarios import Run


def stores(run, zone):
    return [name for name in run.zone(zone) if name in run.cluster.names("storage")]


def put_back(cluster, name):
    """Its machine has rebooted too, so that no local mark gives the disk away."""
    cluster.old_disk(name)
    shutil.rmtree(cluster.memory / name, ignore_errors=True)


def two_old_disks(run, cluster, marked):
    """Two disks are old, two missed the last commits, and the zone that has those is away with every database node."""
    zones = run.random.sample("abc", 3)
    old, missed, away = stores(run, zones[0])[:2], stores(run, zones[1])[:2], stores(run, zones[2])
    if not marked:
        cluster.cut(cluster.names("meta"), cluster.names("replica", "storage"))  # marks age
    run.await_writes(cluster.kill(*missed))
    for name in old:
        cluster.copy_disk(name)
    run.await_writes(now())
    sleep(4)
    killed = cluster.kill(*run.load.dsns, *old, *away)
    for name in old:
        put_back(cluster, name)
    cluster.mend()
    cluster.start(*old, *missed, *run.load.dsns)
    run.stay_closed(killed)
    settle(run)


def three_old_disks(run: "Run", cluster: Networked) -> None:
    """Three disks go back with no sign of it, two missed the last commits, and the node that has those is away."""
    order = run.storage()
    old, missed, away = order[:3], order[3:5], order[5]
    cluster.cut(cluster.names("meta"), cluster.names("replica", "storage"))  # marks age
    run.await_writes(cluster.kill(*missed))
    for name in old:
        cluster.copy_disk(name)
    run.await_writes(now())
    sleep(2)
    killed = cluster.kill(*run.load.dsns, *old, away)
    for name in old:
        cluster.overwrite_disk(name)
        shutil.rmtree(cluster.memory / name, ignore_errors=True)
    cluster.mend()
    cluster.start(*old, *missed, *run.load.dsns)
    sleep(run.deadline)  # every grace runs out
    run.stay_closed(killed)
    settle(run)


def run_on_a_copy(run, cluster):
    """A node acknowledges commits on a copy of its disk. Then it gets the first back, which is longer and lacks them."""
    (victim, neighbour), lost, missed = (stores(run, zone) for zone in run.random.sample("abc", 3))
    first = cluster.root / "first"
    cluster.cut(cluster.names("meta"), cluster.names("replica", "storage"))  # marks age, so that the copy may pass
    cluster.copy_disk(victim)
    sleep(20)
    cluster.kill(*run.load.dsns, victim)
    shutil.copytree(cluster.data_dir(victim), first)
    put_back(cluster, victim)
    settle(run)
    sleep(1)
    run.await_writes(cluster.kill(*missed))
    sleep(1)
    cluster.kill(victim)
    first.rename(cluster.root / f"old-{victim}")
    put_back(cluster, victim)
    cluster.cut([victim], cluster.names("storage"))  # so that it cannot catch up
    cluster.start(victim)
    sleep(4)
    cluster.kill(neighbour, *lost)
    cluster.mend()
    cluster.start(*missed)
    sleep(3)
    killed = cluster.kill(*run.load.dsns)
    cluster.start(*run.load.dsns)
    run.stay_closed(killed)
    settle(run)


def rebuilt_with_old_disks(run, cluster):
    """The metadata is rebuilt from every disk. Up to three are old, and two missed the last commits."""
    for count in 1, 2, 3:
        order = run.storage()
        old, missed, etcd = order[:count], order[3:5], cluster.names("meta")
        for name in old:
            cluster.copy_disk(name)
        if run.random.random() < 0.5:  # the copies are then of an earlier epoch
            run.await_writes(cluster.kill(cluster.writer()))
            settle(run)
        run.await_writes(cluster.kill(*missed))
        sleep(2)
        cluster.kill(*others(cluster, *missed))
        for name in old:
            put_back(cluster, name)
        for name in etcd:
            cluster.empty_disk(name)
        cluster.start(*etcd)
        sleep(3)
        cluster.call("rebuild-metadata", *map(cluster.data_dir, order), wait=60)
        cluster.start(*old, *missed, *run.load.dsns)
        run.stay_closed(now())
        settle(run)


PATIENT = NET, "--journal-mb=32", "--groups=100", "--repair-grace-s=600"

SCENARIOS = {
    "old-disks-marked": (lambda *a: two_old_disks(*a, marked=True), 6, *PATIENT),
    "old-disks-unmarked": (lambda *a: two_old_disks(*a, marked=False), 6, *PATIENT),
    "old-disks-some-groups": (lambda *a: two_old_disks(*a, marked=False), 9, *PATIENT),
    "old-disks-three": (three_old_disks, 6, *PATIENT),
    "old-disk-swapped": (run_on_a_copy, 6, *PATIENT), "old-disks-rebuilt": (rebuilt_with_old_disks, 6, *PATIENT),
}
