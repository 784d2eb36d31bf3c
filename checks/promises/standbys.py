"""Standbys: copies without a vote, which take a lost voter's seat with nothing to copy."""
import json
import subprocess
from time import monotonic as now
from time import sleep
from typing import TYPE_CHECKING

from cluster import Cluster, Failure, Networked, shell, until
from partitions import NET

if TYPE_CHECKING:
    from scenarios import Run


def await_standbys(run: "Run", cluster: Cluster, each: int) -> None:
    """Waits until every group has so many, and all are ready."""
    def are_ready() -> bool:
        status = cluster.status()
        return set(status["standbys"].values()) == {each * status["groups"]["total"]}

    if not until(are_ready, 4 * run.deadline):
        raise Failure(f"the groups do not each have {each} standbys: {cluster.status()['standbys']}")
    cluster.note("standbys for each group:", each)


def storage_in(run: "Run", zone: str) -> list[str]:
    return [name for name in run.storage() if name in run.zone(zone)]


def permanent(run: "Run", cluster: Cluster) -> None:
    """The writer, its zone's storage and a node are lost together, with their disks."""
    for _ in range(2):
        await_standbys(run, cluster, 3)
        writer = cluster.writer()
        zone = storage_in(run, cluster.nodes[writer]["zone"])
        lost = [*zone, next(name for name in run.storage() if name not in zone)]
        run.await_writes(cluster.kill(writer, *lost))
        for name in lost:
            cluster.empty_disk(name)
        run.recover(slow=True)
        run.await_repair()


def zone_out(run: "Run", cluster: Cluster) -> None:
    """Standbys start when a zone is out, outlive a failover, are seated by the next successor, and go once the zone is back."""
    await_standbys(run, cluster, 0)
    cluster.kill(*storage_in(run, "c"))
    await_standbys(run, cluster, 2)
    first = cluster.writer()
    run.await_writes(cluster.kill(first))
    if cluster.status()["standbys"]["total"] != 2 * cluster.status()["groups"]["total"]:
        raise Failure("the successor has not kept the standbys")
    cluster.start(first)
    run.await_reads()
    run.await_writes(cluster.kill(cluster.writer(), storage_in(run, "a")[0]))
    run.recover(slow=True)
    run.await_repair()
    await_standbys(run, cluster, 0)


def votes_in_first_group(cluster: Cluster, name: str) -> bool:
    cluster.pause(name)  # `inspect` needs files that stand still
    disk = json.loads(subprocess.check_output([cluster.binary, "inspect", "--json", cluster.data_dir(name)]))
    cluster.resume(name)
    return any(segment["group"] == 0 and segment["voting"] for segment in disk["assignment"]["segments"])


def no_vote(run: "Run", cluster: Cluster) -> None:
    """Two voters and three standbys are left of the first group, which has every row. Neither the writer nor a successor may count them."""
    await_standbys(run, cluster, 3)
    voters = [name for name in cluster.names("storage") if votes_in_first_group(cluster, name)]
    if len(voters) != 6:
        raise Failure(f"the first group does not have six voters: {voters}")
    held = run.load.arm(cluster.writer(), commits=3)
    killed = cluster.kill(*run.random.sample(voters, 4))
    held()
    sleep(run.hold)
    run.window("no-quorum", killed, now())
    run.stay_closed(cluster.kill(cluster.writer()))
    run.recover(slow=True)


def forecast(run: "Run", cluster: Networked) -> None:
    """On links of 100 Mbit/s, commits must wait for at most twice as long as `status` forecasts."""
    links = [f"link{number}" for number, name in enumerate(cluster.holders, 1) if name in cluster.names("storage")]
    for link in links:
        shell("tc", "qdisc", "add", "dev", link, "root", "tbf", "rate", "100mbit", "burst", "256k", "latency", "20ms")
    run.commit("CREATE TABLE ballast (id int PRIMARY KEY, body bytea)", run.deadline)
    row = " || ".join(f"sha512((g * 16 + {part})::text::bytea)" for part in range(14))
    for first in range(0, 180_000, 5000):
        run.commit(f"INSERT INTO ballast SELECT g, {row} FROM generate_series({first}, {first + 4999}) g", run.deadline)
    sleep(5)
    forecast = cluster.status()["zone_and_node"]
    cluster.note(forecast["summary"])
    run.await_writes(cluster.kill(*storage_in(run, "c"), storage_in(run, "a")[0]), slow=True)
    if run.resumed[-1] > 2 * forecast["wait_seconds"]:
        raise Failure(f"status forecast {forecast['wait_seconds']} s, and commits waited {run.resumed[-1]} s")
    for link in links:
        shell("tc", "qdisc", "del", "dev", link, "root")
    run.recover(slow=True)


SCENARIOS = {
    "forecast-slow-links": (forecast, 9, NET, "--groups=3", "--journal-mb=16"),
    "standbys-always": (permanent, 12, "--groups=40", "--standbys=always"),
    "standbys-zone-out": (zone_out, 12, "--groups=40", "--repair-grace-s=5"),
    "standbys-no-vote": (no_vote, 9, "--groups=1", "--standbys=always"),
}
