"""Faults with a backup running. Once the cluster is gone, moments of the run are restored, and held against what clients had been told."""
import json
import os
import shutil
import signal
import socket
import subprocess
import threading
import time
from collections.abc import Iterator
from datetime import UTC, datetime
from pathlib import Path
from random import Random
from time import monotonic as now
from time import sleep
from typing import TYPE_CHECKING, Any

import checks
import clients
from cluster import Cluster, Failure, until
from generations import await_advice
from partitions import DISKS, NET, storm

if TYPE_CHECKING:
    from scenarios import Run

RESTORES = 12
WHOLE_EVERY = 4  # the others open a read-only node, which is quicker
S3_SERVER = Path(__file__).resolve().parents[2] / "target/s3/versitygw"
S3_PORT_OFFSET = 99
# With these set, no client looks for credentials anywhere else.
S3_ENVIRONMENT = {"AWS_ACCESS_KEY_ID": "checker", "AWS_SECRET_ACCESS_KEY": "not-a-secret", "AWS_REGION": "us-east-1", "NO_PROXY": "127.0.0.1"}

Problem = tuple[str, str]


def violations(record: checks.Record, moment: float, state: dict[str, Any]) -> Iterator[Problem]:
    """Judges `state`, which is all that a restore to `moment` holds."""
    restored = checks.Record(record.ops, [], state, record.nodes)
    for op in record.transfers.values():
        is_there, name = op["id"] in restored.present, f"{op['client']}#{op['seq']}"
        if not is_there and op["outcome"] == "ok" and op["end"] < moment:
            yield "restore-lacks", f"{name} was acknowledged {moment - op['end']:.6f} s before the moment"
        if is_there and op.get("commit_sent", float("inf")) > moment:
            yield "restore-too-late", f"{name} is there, though its COMMIT had not been sent"
        if is_there and op["id"] not in record.present:
            yield "restore-torn", f"{name} is there, and not in the final history"
    versions = {account: version for account, version, _ in state["accounts"]}
    for op in record.reads:
        if op["end"] < moment and any(version > versions.get(account, 0) for account, version, _ in op["accounts"]):
            yield "restore-lacks", f"{op['client']}#{op['seq']} had read a later state before the moment"
    for rule, detail in checks.check_history(restored):
        if rule not in ("lost", "fork"):
            yield "restore-torn", detail


class Archive:
    """A folder, or a real S3 server on loopback, which the checker can stop."""

    def __init__(self, kind: str, binary: Path, root: Path, port: int) -> None:
        self.binary, self.root, self.port = binary, root, port
        self.server: subprocess.Popen[bytes] | None = None
        self.url = f"file://{root}/archive"
        self.moments: list[float] = []
        # Both clocks are slewed alike. Of several readings, the least is the one that was not interrupted.
        self.offset = min(-now() + time.time() for _ in range(100))
        if kind == "s3":
            for name in [name for name in os.environ if name.startswith("AWS_")]:
                del os.environ[name]
            os.environ.update(S3_ENVIRONMENT)
            self.url = f"s3://backups/ledger?endpoint=http://127.0.0.1:{port + S3_PORT_OFFSET}"
            for folder in "s3/backups", "sidecar":
                (root / folder).mkdir(parents=True)
            self.start()

    def start(self) -> None:
        def listens() -> bool:
            with socket.socket() as probe:
                return probe.connect_ex(("127.0.0.1", self.port + S3_PORT_OFFSET)) == 0

        self.server = subprocess.Popen(
            [S3_SERVER, "--access", S3_ENVIRONMENT["AWS_ACCESS_KEY_ID"], "--secret", S3_ENVIRONMENT["AWS_SECRET_ACCESS_KEY"], "--quiet", "--keep-alive",
             "--port", f"127.0.0.1:{self.port + S3_PORT_OFFSET}", "posix", "--sidecar", self.root / "sidecar", self.root / "s3"],
            stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
        if not until(listens, 20):
            raise Failure("the S3 server does not listen")

    def stop(self) -> None:
        if self.server:
            self.server.kill()
            self.server.wait()

    def trouble(self, run: "Run", over: threading.Event, draw: Random) -> None:
        """Freezes or kills the server for some seconds at a time, and leaves it running."""
        while self.server and not over.wait(draw.uniform(2, 10)):
            is_frozen = draw.random() < 0.5
            run.note("freeze the store" if is_frozen else "kill the store")
            self.server.send_signal(signal.SIGSTOP if is_frozen else signal.SIGKILL)
            over.wait(draw.uniform(1, 8))
            if is_frozen:
                self.server.send_signal(signal.SIGCONT)
            else:
                self.server.wait()
                self.start()
            run.note("the store is back")

    def timestamp(self, moment: float) -> datetime:
        return datetime.fromtimestamp(moment + self.offset, UTC)

    def list(self, *flags: str) -> subprocess.CompletedProcess[str]:
        return subprocess.run([self.binary, "backups", "--from", self.url, *flags], capture_output=True, text=True, timeout=300)

    def await_now(self, seconds: float) -> None:
        def is_reached() -> bool:
            volumes = json.loads(self.list("--json").stdout or "{}").get("volumes", [])
            return any(it.get("archived_until") and datetime.fromisoformat(it["archived_until"]) >= wanted for it in volumes)

        wanted = self.timestamp(now())
        if not until(is_reached, seconds):
            raise Failure(f"the archive did not catch up within {seconds:g} s")

    def choose_moments(self, run: "Run", began: float) -> None:
        """Half are from just after the faults, where the cuts are."""
        ended, faults = now(), [event["at"] for event in run.events if event["at"] > began]
        for number in range(RESTORES):
            after_fault = run.random.choice(faults) + run.random.uniform(0, 2) / 2 ** run.random.randrange(10)
            self.moments.append(min(after_fault, ended) if number % 2 else run.random.uniform(began, ended))
        self.await_now(4 * run.deadline)

    def restore(self, run: "Run", number: int, moment: float) -> dict[str, Any]:
        copy = Cluster(self.binary, self.root / f"restored-{number}", [], run.note)
        copy.root.mkdir()
        kind = ["--read-only"] if number % WHOLE_EVERY else ["--storage-nodes", "6", "--replicas", "0", "--journal-mb", "64"]
        run.note("restore to", f"{moment - run.began:.6f}", *kind)
        try:
            copy.call("restore", "--from", self.url, "--to-time", self.timestamp(moment).isoformat(), "--port", str(self.port), "--cache-mb", "128",
                      *kind, wait=8 * run.deadline)
            sql = clients.Session(copy.status()["dsn"], "any", 4 * run.deadline)
            state = {"accounts": sql(clients.READ_ACCOUNTS), "ledger": sql("SELECT id, src, dst, amount, src_version, dst_version, memo FROM ledger")}
            if run.together:
                run.together.read_restored(copy.status()["dsn"], moment)
        finally:
            if (copy.dir / "cluster.toml").exists():
                copy.down()
        shutil.rmtree(copy.root)
        return state

    def judge(self, run: "Run", record: checks.Record) -> dict[str, int]:
        """The cluster is down by now, so the archive is all that there is."""
        if (verified := self.list("--verify")).returncode:
            run.problems.append(("archive-damaged", (verified.stdout + verified.stderr)[-300:]))
        sizes = []
        for number, moment in enumerate(self.moments):
            state = self.restore(run, number, moment)
            run.problems += [(rule, f"to {moment - run.began:.6f} s: {detail}") for rule, detail in violations(record, moment, state)]
            sizes.append(len(state["ledger"]))
        if len(set(sizes)) < 3:
            run.problems.append(("vacuous", f"the restores had {sizes} transfers"))
        return {"restores": len(sizes), "restored_transfers": sum(sizes)}


def archive_of(run: "Run") -> Archive:
    assert run.archive
    return run.archive


def in_a_storm(run: "Run", cluster: Cluster) -> None:
    began = now()
    storm(run, cluster)
    archive_of(run).choose_moments(run, began)


def with_a_failing_store(run: "Run", cluster: Cluster) -> None:
    """Each round kills or pauses the writer, up to two storage nodes, or both, whatever state the store is in."""
    began, over, draw = now(), threading.Event(), run.random
    weather = threading.Thread(target=archive_of(run).trouble, args=(run, over, Random(draw.random())))
    weather.start()
    try:
        while now() < began + run.seconds:
            # The nodes of the first zone are the ones that archive.
            storage = draw.choice([run.storage(), [name for name in run.storage() if name in run.zone("a")]])
            victims = storage[:draw.randrange(3)] + [cluster.writer()] * draw.randrange(2) or [cluster.writer()]
            run.await_writes(draw.choice([cluster.kill, cluster.pause])(*victims), slow=True)
            sleep(draw.uniform(0, 3))
            run.recover(slow=True)
            sleep(draw.uniform(0.5, 2))
    finally:
        over.set()
        weather.join()
    archive_of(run).choose_moments(run, began)


def site_put_back(run: "Run", cluster: Cluster) -> None:
    """Every folder goes back to one moment, on machines that remember nothing. Only the archive knows, and it must keep the volume closed."""
    def restart_on(take: str, keep: str) -> float:
        killed: float = cluster.kill(*cluster.names())
        for name in with_data:
            cluster.data_dir(name).rename(cluster.root / f"{keep}-{name}")
            (cluster.root / f"{take}-{name}").rename(cluster.data_dir(name))
        cluster.heal()
        return killed

    began, with_data = now(), cluster.names("meta", "storage")
    os.environ["LEDGERLINE_MEMORY_DIR"] = "none"
    sleep(2)
    cluster.kill(*cluster.names())
    for name in with_data:
        subprocess.run(["cp", "-a", "--reflink=auto", cluster.data_dir(name), cluster.root / f"old-{name}"], check=True)
    run.recover(slow=True)
    sleep(3)
    archive_of(run).await_now(run.deadline)
    killed = restart_on("old", keep="current")
    await_advice(run, "The archive has commits up to")
    await_advice(run, "`ledgerline overrule-archive")
    run.stay_closed(killed)
    restart_on("current", keep="old")
    run.recover(slow=True)
    sleep(2)
    archive_of(run).choose_moments(run, began)


SCENARIOS = {
    "restores-failing-store": (with_a_failing_store, 9, "--archive=s3"),
    "restores-storm": (in_a_storm, 9, NET, "--archive=folder"),
    "restores-power": (in_a_storm, 6, NET, DISKS, "--archive=folder"),
    "restores-site-put-back": (site_put_back, 6, "--groups=40", "--journal-mb=16", "--archive=folder"),
}
