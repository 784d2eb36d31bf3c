"""Moves a loaded cluster from the last release to this build, a node at a time, with faults while the two are mixed.

Storage and metadata nodes are upgraded, put back and upgraded again. So are all database nodes but one, among which the
faults move the writer's role. That one goes last, and the old release must then refuse the volume. No node may get a message that it cannot read.
Meanwhile clients transfer money, read every node and run DDL,
a program reads a slot, and PostgreSQL both subscribes and publishes. At the end all of those, and restores from the encrypted archive,
must agree with what the clients were told. It ends with PASS, or lists what failed and keeps its folder.
"""

import argparse
import collections
import itertools
import os
import random
import re
import secrets
import shutil
import signal
import subprocess
import sys
import tempfile
import threading
import time
from collections.abc import Callable
from contextlib import ExitStack
from pathlib import Path
from typing import Any

import psycopg

sys.path.append(str(Path(__file__).resolve().parents[2] / "scripts"))
import cluster_rig
from cluster_rig import Failure, LocalCluster, Postgres, series

Link = psycopg.Connection[tuple[Any, ...]]
ACCOUNTS = 200
CLIENTS = 4
PATIENCE_SECONDS = 90
TABLES = """
    CREATE TABLE accounts (id int PRIMARY KEY, balance bigint NOT NULL);
    CREATE TABLE transfers (id bigint PRIMARY KEY, payer int NOT NULL, payee int NOT NULL, amount int NOT NULL, note text, receipt bigserial UNIQUE);
    CREATE TABLE inbound (id bigint PRIMARY KEY);"""
WRONG_BALANCES = """
    SELECT count(*) FROM accounts LEFT JOIN (
        SELECT id, sum(amount) FROM (SELECT payee AS id, amount FROM transfers UNION ALL SELECT payer, -amount FROM transfers) legs GROUP BY id
    ) moved USING (id) WHERE balance <> coalesce(sum, 0)"""
# What a failover, a conflict or a restart may give.
EXPECTED_ERRORS = re.compile(r"lost|08...|57P0.|40001|40P01|25006|55006")
# An upgraded cluster may record what an old release cannot read, such as a cut after a reboot. Old nodes then stop with this.
LATER_METADATA = 'the metadata under "volume" is malformed: unknown field'

failures: list[str] = []
began = time.monotonic()


def say(*words: object) -> None:
    print(f"{time.monotonic() - began:6.1f}", *words, flush=True)


def require(holds: object, failure: str) -> None:
    if not holds and failure not in failures:
        failures.append(failure)
        say("FAILED:", failure)


def until(holds: Callable[[], object]) -> bool:
    return bool(cluster_rig.until(holds, PATIENCE_SECONDS, pause=0.1))


def numbers(lsn: str) -> list[int]:
    return [int(part, 16) for part in re.split("[:/]", lsn)]


def connect(dsn: str) -> Link:
    return psycopg.connect(dsn, autocommit=True, connect_timeout=2)


def column(dsn: str, sql: str) -> list[Any]:
    with connect(dsn) as link:
        return [row[0] for row in link.execute(sql)]


class Site(LocalCluster):
    command_seconds = 3 * PATIENCE_SECONDS


class Cluster(Site):
    """A running cluster, each of whose nodes is of the old release or of the new one. Its commands are the new one's."""

    def __init__(self, folder: Path, old: str, new: str, draw: random.Random) -> None:
        super().__init__(new, folder)
        self.old, self.new, self.draw = old, new, draw
        self.nodes = {node["name"]: node for node in self.members()}
        self.binaries = dict.fromkeys(self.nodes, old)
        self.dsn: str = self.status()["dsn"]

    def writer(self) -> str:
        return next((node["name"] for node in self.members("writer")), "db-1")

    def stop(self, number: int, *names: str) -> None:
        self.signal(number, names)
        assert self.stopped_within(PATIENCE_SECONDS, names), f"{names} did not stop"

    def start_again(self, *names: str) -> None:
        for name in sorted(names, key=lambda name: name != "meta"):
            self.start(name, self.binaries[name])

    def settle(self) -> None:
        """An operator's own copy of the program may be of either release."""
        self.run("status", "--wait", PATIENCE_SECONDS, binary=self.draw.choice(sorted(set(self.binaries.values()))))
        for name, node in self.nodes.items():
            require(not series(node["http"]).get("undecodable_frames_total"), f"{name} was sent a message that it cannot read")

    def move(self, name: str, binary: str) -> None:
        say(name, "goes to the", "new" if binary == self.new else "old", "release")
        self.stop(signal.SIGTERM, name)
        self.binaries[name] = binary
        self.start_again(name)
        self.settle()

    def strike(self) -> None:
        stores = [name for name, node in self.nodes.items() if node["role"] == "storage"]
        store, zone, writer = self.draw.choice(stores), self.draw.choice("abc"), self.writer()
        in_zone = [name for name, node in self.nodes.items() if node["zone"] == zone]
        kind = self.draw.choice(["kill", "kill", "reboot", "pause", "pause", "empty", "switchover"])
        victims = self.draw.choice([[writer], [writer], [store], [writer, store], in_zone, list(self.nodes.keys() & {"meta"}), list(self.nodes)])
        victims = {"empty": [store], "reboot": list(self.nodes), "switchover": []}.get(kind, victims)
        seconds = self.draw.choice([0.2, 2, 6])
        say(f"  {kind} {' '.join(victims)} for {seconds} s; the writer is {writer},", "new" if self.binaries[writer] == self.new else "old")
        if kind == "switchover":
            self.run("switchover", binary=self.binaries[writer])
        elif kind == "pause":
            self.signal(signal.SIGSTOP, victims)
            time.sleep(seconds)
            self.signal(signal.SIGCONT, victims)
        else:
            self.stop(signal.SIGKILL, *victims)
            if kind == "empty":
                shutil.rmtree(self.nodes[store]["data_dir"])
            if kind == "reboot":
                for mark in Path(os.environ["LEDGERLINE_MEMORY_DIR"]).iterdir():
                    mark.unlink()
            time.sleep(seconds)
            self.start_again(*victims)
        self.settle()


class Load:
    def __init__(self, cluster: Cluster, other: str) -> None:
        self.cluster, self.other = cluster, other
        self.ids = itertools.count(1)
        self.sent: dict[int, float] = {}
        self.acknowledged: dict[int, float] = {}
        self.unknown: set[int] = set()
        self.streamed: dict[int, str] = {}
        self.errors: collections.Counter[str] = collections.Counter()
        self.reads = 0
        self.ending = threading.Event()
        steps = [(cluster.dsn, self.transfer, 0.01)] * CLIENTS + [(cluster.dsn, self.alter, 0.5), (cluster.dsn, self.consume, 0.3), (other, self.publish, 0.05)]
        steps += [(node["dsn"], self.read, 0.2) for node in cluster.nodes.values() if node.get("dsn")]
        self.threads = [threading.Thread(target=self.repeat, args=step, daemon=True) for step in steps]
        for thread in self.threads:
            thread.start()

    def repeat(self, dsn: str, step: Callable[[Link], object], pause: float) -> None:
        while not self.ending.wait(0.1):
            try:
                with connect(dsn) as link:
                    while not self.ending.wait(pause):
                        step(link)
            except psycopg.Error as error:
                code = error.sqlstate or "lost"
                self.errors[code] += 1
                is_demoted = code == "0A000" and "in recovery" in str(error)
                require(is_demoted or EXPECTED_ERRORS.fullmatch(code), f"{step.__name__} got {code}: {error}")

    def end(self) -> None:
        self.ending.set()
        for thread in self.threads:
            thread.join(PATIENCE_SECONDS)
            require(not thread.is_alive(), "a client hangs")

    def transfer(self, link: Link) -> None:
        key, (payer, payee), amount = next(self.ids), random.sample(range(ACCOUNTS), 2), random.randint(1, 99)
        self.sent[key] = time.time()
        link.execute("BEGIN")
        for account, change in sorted([(payer, -amount), (payee, amount)]):
            link.execute("UPDATE accounts SET balance = balance + %s WHERE id = %s", (change, account))
        link.execute("INSERT INTO transfers VALUES (%s, %s, %s, %s, %s)", (key, payer, payee, amount, secrets.token_hex(6000 if key % 100 == 0 else 40)))
        try:
            link.execute("COMMIT")
        except psycopg.Error as error:
            if error.sqlstate in (None, "08007"):
                self.unknown.add(key)
            raise
        self.acknowledged[key] = time.time()

    def read(self, link: Link) -> None:
        least = len(self.acknowledged)
        [(total, count, is_replica)] = link.execute("SELECT sum(balance), (SELECT count(*) FROM transfers), pg_is_in_recovery() FROM accounts")
        require(total == 0, "a read saw half a transfer")
        require(is_replica or count >= least, "a read on the writer lacked an acknowledged transfer")
        self.reads += 1

    def alter(self, link: Link) -> None:
        link.execute("""DROP TABLE IF EXISTS scratch, part CASCADE;
            CREATE TABLE scratch (id int PRIMARY KEY, body text) PARTITION BY RANGE (id);
            CREATE TABLE part (body text, id int NOT NULL); ALTER TABLE scratch ATTACH PARTITION part DEFAULT;
            INSERT INTO scratch SELECT n, 'word ' || n FROM generate_series(1, 50) n;
            CREATE VIEW seen AS SELECT * FROM scratch; ALTER TABLE scratch RENAME body TO words; ALTER TABLE scratch ADD extra int DEFAULT 1""")
        link.execute("CREATE INDEX CONCURRENTLY ON part USING gin (to_tsvector('english', words))")
        require(link.execute("SELECT count(body) FROM seen").fetchall() == [(50,)], "a view lost rows")
        link.execute("ALTER TABLE scratch DETACH PARTITION part")

    def consume(self, link: Link) -> int:
        changes = link.execute("SELECT lsn::text, data FROM pg_logical_slot_peek_changes('audit', NULL, 5000)").fetchall()
        for position, change in changes:
            if found := re.match(r"table public.transfers: INSERT: id\[bigint\]:(\d+)", change):
                require(self.streamed.setdefault(int(found[1]), position) == position, "a transfer was streamed at two positions")
        if changes:
            link.execute("SELECT pg_replication_slot_advance('audit', %s::pg_lsn)", (changes[-1][0],))
        return len(changes)

    def publish(self, link: Link) -> None:
        link.execute("INSERT INTO inbound VALUES (%s)", (next(self.ids),))

    def await_streams(self) -> None:
        """The slot, both subscriptions and the archive must pass the present moment, whichever release serves them."""
        dsn, last = self.cluster.dsn, max(self.acknowledged.copy())
        [published] = column(self.other, "SELECT max(id) FROM inbound")
        [position] = column(dsn, "SHOW ledgerline.lsn")
        assert until(lambda: last in self.streamed), "the slot stands still"
        assert until(lambda: column(self.other, f"SELECT id FROM transfers WHERE id = {last}")), "PostgreSQL's subscription stands still"
        assert until(lambda: column(dsn, f"SELECT id FROM inbound WHERE id = {published}")), "the cluster's subscription stands still"
        assert until(lambda: numbers((self.cluster.status().get("archive") or {}).get("lsn") or "0") >= numbers(position)), "the archive stands still"

    def judge_ledger(self, what: str, dsn: str, moment: float) -> set[int]:
        stored = set(column(dsn, "SELECT id FROM transfers"))
        lost = {key for key, at in self.acknowledged.items() if at < moment} - stored
        extra = {key for key in stored if self.sent[key] > moment} | stored - self.acknowledged.keys() - self.unknown
        require(not lost, f"{what} lacks {len(lost)} acknowledged transfers")
        require(not extra, f"{what} has {len(extra)} transfers that were refused, or sent later")
        require(column(dsn, WRONG_BALANCES) == [0], f"{what} has balances that differ from its transfers")
        return stored

    def judge(self) -> None:
        dsn = self.cluster.dsn
        stored = self.judge_ledger("the writer", dsn, time.time())
        with connect(dsn) as link:
            while self.consume(link):
                pass
        require(self.streamed.keys() == stored, f"the slot differs in {len(self.streamed.keys() ^ stored)} transfers")
        for table in ("accounts", "transfers", "inbound"):
            rows = f"SELECT md5(it::text) FROM {table} it ORDER BY id"
            for name, copy in [("PostgreSQL", self.other), *((name, node["dsn"]) for name, node in self.cluster.nodes.items() if node.get("dsn"))]:
                require(until(lambda: column(copy, rows) == column(dsn, rows)), f"{table} differs on {name}")  # noqa: B023 (called at once)


def define(dsn: str, other: str) -> None:
    with connect(dsn) as ours, connect(other) as theirs:
        ours.execute(f"{TABLES} INSERT INTO accounts SELECT n, 0 FROM generate_series(0, {ACCOUNTS - 1}) n; CREATE INDEX ON transfers (payer)")
        ours.execute("CREATE PUBLICATION outward FOR TABLE accounts, transfers")
        ours.execute("SELECT pg_create_logical_replication_slot('audit', 'test_decoding')")
        theirs.execute(f"{TABLES} CREATE PUBLICATION inward FOR TABLE inbound")
        theirs.execute(f"CREATE SUBSCRIPTION outward CONNECTION '{dsn}&connect_timeout=2' PUBLICATION outward")
        ours.execute(f"CREATE SUBSCRIPTION inward CONNECTION '{other}' PUBLICATION inward")
    assert until(lambda: column(other, "SELECT bool_and(srsubstate = 'r') FROM pg_subscription_rel") == [True]), "PostgreSQL did not copy"


def upgrade(load: Load, fault_share: float) -> list[float]:
    """Returns a moment from each step."""
    cluster = load.cluster
    moments = []

    def move(name: str, binary: str) -> None:
        moments.append(time.time())
        cluster.move(name, binary)

    databases = sorted(name for name, node in cluster.nodes.items() if node.get("dsn"))
    others = sorted(cluster.nodes.keys() - set(databases))
    for binary in (cluster.new, cluster.old, cluster.new):
        for name in cluster.draw.sample(others, len(others)):
            move(name, binary)
            if cluster.draw.random() < fault_share:
                cluster.strike()
            load.await_streams()
    writer = cluster.writer()
    for binary in (cluster.new, cluster.old, cluster.new):
        for name in databases:
            if name != writer:
                move(name, binary)
                if cluster.draw.random() < fault_share:
                    cluster.strike()
                load.await_streams()
    move(writer, cluster.new)
    for _ in databases:
        if cluster.draw.random() < fault_share:
            cluster.strike()
        load.await_streams()
    return moments


def judge_going_back(cluster: Cluster) -> None:
    """Every node of the stopped cluster starts on the old release, which must let no client in."""

    def is_refused() -> bool:
        try:
            connect(cluster.dsn).close()
        except psycopg.OperationalError as error:
            return "the volume's catalog has format" in str(error)
        raise AssertionError("the old release has opened the upgraded volume")

    cluster.binaries = dict.fromkeys(cluster.nodes, cluster.old)
    starts = {name: cluster.tool("start", name, binary=cluster.old) for name in sorted(cluster.nodes, key=lambda name: name != "meta")}
    refusals = [start.stderr for start in starts.values() if start.returncode]
    for refusal in refusals:
        require(LATER_METADATA in refusal, f"the old release fails to start for another reason: {refusal}")
    # The wait is as long either way, so that an old node which opens the volume late is still noticed.
    require(until(is_refused) or refusals, "the old release does not say why it refuses the volume")


def judge_restores(load: Load, root: Path, moments: list[float], port: int) -> None:
    copy, archive = Site(load.cluster.new, root / "copy"), ["--from", f"file://{root}/archive", "--key", f"{root}/key"]
    verified = subprocess.run([copy.binary, "backups", *archive, "--verify"], capture_output=True, text=True, timeout=copy.command_seconds)
    require(verified.returncode == 0, f"backups --verify: {verified.stdout}{verified.stderr}")
    for moment in [*moments, None]:
        target = ["--read-only", "--to-time", time.strftime("%F %T+00", time.gmtime(moment))] if moment else ["--storage-nodes=6", "--journal-mb=32"]
        restored = copy.tool("restore", *archive, "--port", port, "--cache-mb=128", *target)
        require(restored.returncode == 0, f"restore {target}: {restored.stderr}")
        if restored.returncode == 0:
            load.judge_ledger(f"restore {target}", copy.status()["dsn"], int(moment or time.time() + 1))
        copy.down()
        shutil.rmtree(copy.dir, ignore_errors=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, epilog="Other options go to `ledgerline up`, as in --storage-nodes=12 --fan-out=relays.")
    parser.add_argument("--old", required=True, help="the last release's program")
    parser.add_argument("--binary", default="target/release/ledgerline")
    parser.add_argument("--port", type=int, default=18400, help="the first of 200 loopback ports")
    parser.add_argument("--seed", type=int, default=1, help="fixes the order of nodes and the faults, but not the timing")
    parser.add_argument("--faults", type=float, default=0.5, help="the share of steps that a fault follows")
    args, options = parser.parse_known_args()
    root = Path(tempfile.mkdtemp(prefix="upgrade-"))
    root.chmod(0o755)
    (root / "key").touch(0o600)
    (root / "key").write_text(secrets.token_hex(32))
    options += [f"--archive=file://{root}/archive", f"--archive-key={root}/key"]
    defaults = {"--groups": 12, "--cache-mb": 128, "--journal-mb": 32, "--repair-grace-s": 4}
    options += [f"{name}={value}" for name, value in defaults.items() if not any(it.split("=")[0] == name for it in options)]
    servers = ExitStack()
    other = servers.enter_context(Postgres(args.port + 199, directory=root / "postgres", wal_level="logical", wal_retrieve_retry_interval="200ms")).dsn
    marks = os.environ["LEDGERLINE_MEMORY_DIR"] = tempfile.mkdtemp(prefix="upgrade-", dir="/dev/shm")
    try:
        Site(args.old, root / "live").up("--port", args.port, *options)
        cluster = Cluster(root / "live", args.old, args.binary, random.Random(args.seed))
        define(cluster.dsn, other)
        load = Load(cluster, other)
        time.sleep(5)
        moments = upgrade(load, args.faults)
        load.end()
        load.judge()
        cluster.run("verify")
        cluster.run("down")
        judge_restores(load, root, moments[::4], args.port + 100)
        judge_going_back(cluster)
        for line in cluster.logged("panicked"):
            require(False, f"a node has panicked: {line}")
        say(f"{len(load.acknowledged)} transfers, {len(load.unknown)} unknown, {load.reads} reads; errors {dict(load.errors)}")
    except (AssertionError, Failure, OSError, subprocess.TimeoutExpired, psycopg.Error) as error:
        require(False, str(error))
    finally:
        for name in ("live", "copy"):
            Site(args.binary, root / name).down()
        servers.close()
        shutil.rmtree(marks)
    if failures:
        sys.exit(f"FAIL: {len(failures)} findings above. The folder is {root}")
    shutil.rmtree(root)
    print("PASS")


if __name__ == "__main__":
    main()
