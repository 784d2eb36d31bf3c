"""Measures how long clients wait through HAProxy and PgBouncer when the writer changes. It judges nothing, and needs root."""
import argparse
import itertools
import multiprocessing
import select
import shutil
import statistics
import tempfile
import threading
from collections import defaultdict
from contextlib import suppress
from multiprocessing.sharedctypes import Synchronized
from pathlib import Path
from time import monotonic as now
from time import sleep

import psycopg

import addresses
import servers
from clients import ERRORS, Load, Session, create_tables
from cluster import Failure, Networked, enter_own_namespaces, until
from partitions import settle
from scenarios import Run

IDLE_A_PROCESS = 500
FORK = multiprocessing.get_context("fork")


class Probe(threading.Thread):
    """Commits every 5 ms, and connects again after an error. It has no timeout, so only the proxy can free it from a silent node."""

    def __init__(self, dsn: str) -> None:
        super().__init__(daemon=True)
        self.dsn = dsn
        self.commits: list[tuple[float, int]] = []  # when each was acknowledged, and in which epoch
        self.start()

    def run(self) -> None:
        while True:
            with suppress(*ERRORS):
                sql = Session(self.dsn, "any", 3600)
                while True:
                    (epoch,), = sql("INSERT INTO notes VALUES (0) RETURNING current_setting('ledgerline.epoch')")
                    self.commits.append((now(), epoch))
                    sleep(0.005)
            sleep(0.02)

    def first_after(self, old_epoch: int) -> float:
        if not until(lambda: self.commits and self.commits[-1][1] > old_epoch, 60):
            raise Failure("no commit within a minute")
        return next(at for at, epoch in self.commits if epoch > old_epoch)


def keep_idle(dsn: str, connected: "Synchronized[int]", logins: "Synchronized[int]") -> None:
    """Each client connects again as soon as its connection is closed, which is the worst that pools can do."""
    def count(counter: "Synchronized[int]", change: int) -> None:
        with counter.get_lock():
            counter.value += change

    def idle() -> None:
        while True:
            with suppress(psycopg.Error), psycopg.connect(dsn, autocommit=True) as connection:
                connection.execute("SELECT")
                count(logins, 1)
                count(connected, 1)
                select.select([connection], [], [])
                count(connected, -1)
            sleep(0.25)

    for _ in range(IDLE_A_PROCESS - 1):
        threading.Thread(target=idle, daemon=True).start()
        sleep(0.02)
    idle()


def measure(run: Run, cluster: Networked, options: argparse.Namespace) -> dict[tuple[str, str], list[float]]:
    def await_idle_clients() -> float:
        if not until(lambda: connected.value == options.idle, 120):
            raise Failure(f"only {connected.value} idle clients are connected")
        return now()

    places = {"haproxy": servers.start_haproxy(run, options.files)[0], "pgbouncer": servers.start_pgbouncer(run, options.files)}
    connected, logins, figures = FORK.Value("q"), FORK.Value("q"), defaultdict(list)
    for _ in range(options.idle // IDLE_A_PROCESS):
        FORK.Process(target=keep_idle, args=(places[options.idle_on], connected, logins), daemon=True).start()
    probes = {name: Probe(dsn) for name, dsn in places.items()}
    for _, how in itertools.product(range(options.repeats), options.faults.split(",")):
        await_idle_clients()
        sleep(run.random.uniform(2, 3))
        old, epoch, logins_before, noted = cluster.writer(), cluster.status()["epoch"], logins.value, len(run.events)
        (fault := threading.Thread(target=addresses.fail_over, args=(run, cluster, how))).start()
        until(lambda: run.load.writer() != old, 60)  # noqa: B023 (called at once)
        began = run.events[noted]["at"]
        figures[how, "direct"].append(now() - began)
        for name, probe in probes.items():
            figures[how, name].append(probe.first_after(epoch) - began)
        if options.idle:
            were_closed = until(lambda: connected.value < options.idle, 3)  # the proxy may leave them on a former writer for a moment
            figures[how, "idle clients back"].append(await_idle_clients() - began if were_closed else 0)
            figures[how, "their logins"].append(logins.value - logins_before)
        fault.join()
        settle(run)
    return figures


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    parser.add_argument("--binary", required=True, type=lambda path: Path(path).absolute())
    parser.add_argument("--files", type=Path, default=servers.DEPLOY, help="the folder with haproxy.cfg and pgbouncer.ini")
    parser.add_argument("--faults", default="kill,pause,cut,switchover", help=f"some of {addresses.FAILOVERS}")
    parser.add_argument("--repeats", type=int, default=5, help="of each fault")
    parser.add_argument("--idle", type=int, default=0, choices=range(0, 9000, IDLE_A_PROCESS), metavar="N", help=f"idle clients, by {IDLE_A_PROCESS}s")
    parser.add_argument("--idle-on", choices=["haproxy", "pgbouncer"], default="haproxy", help="where they connect")
    parser.set_defaults(deadline=30, hold=0, seconds=0, seed=None)
    options = parser.parse_args()
    enter_own_namespaces()
    run, root = Run(options), Path(tempfile.mkdtemp(prefix="addresses-"))
    root.chmod(0o755)
    cluster = run.cluster = Networked(options.binary, root, {"--replicas": 2, "--storage-nodes": 6, "--cache-mb": 512, "--journal-mb": 64}, run.note)
    with run.servers:
        run.servers.callback(cluster.down)
        cluster.up(wait=run.deadline)
        create_tables(cluster.dsn)
        run.load = Load(root, {name: cluster.nodes[name]["dsn"] for name in cluster.names("replica")}, 0, 0.01)
        figures = measure(run, cluster, options)
        run.load.stop()
    print("HAProxy took a writer out", (root / "haproxy/log").read_text().count("Server writer/") // 2 - 1, "times")
    for (how, what), values in figures.items():
        print(f"{how:10} {what:17} median {statistics.median(values):.2f}, from {min(values):.2f} to {max(values):.2f}")
    shutil.rmtree(root)


if __name__ == "__main__":
    main()
