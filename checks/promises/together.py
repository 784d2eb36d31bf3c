"""Everything at once: both proxies, replication to and from a real PostgreSQL, partitions, parallel work, long snapshots, several databases,
standbys and a backup. PostgreSQL follows the transfers and the chain `outward`. It writes the chain `inward`, and gets that back as `echo`."""
import os
import signal
import ssl
from collections import Counter
from time import monotonic as now
from time import sleep
from typing import TYPE_CHECKING, Any

from psycopg.conninfo import make_conninfo

import addresses
import chain_checks
import clients
from chain_checks import Op
from chains import FILL, PLANS, SCHEMA, SUMS, WAYS, Chain
from checks import SUBSCRIBER
from clients import Client, Session
from cluster import Failure, Networked, shell, until
from partitions import COLD, NET, expect, settle, storm
from restores import archive_of
from servers import answer, start_postgres
from standbys import await_standbys, storage_in

if TYPE_CHECKING:
    from scenarios import Run

PUBLISH = "CREATE PUBLICATION everything FOR ALL TABLES"
CATCH_UP_LIMIT = 120


def database(dsn: str, name: str) -> str:
    return make_conninfo(dsn, dbname=name)


def crash(client: Client, op: Op) -> None:
    """Kills its own backend, so that PostgreSQL ends all the others and recovers from its log."""
    if not until(client.load.is_stopping, client.random.uniform(15, 40)):
        os.kill(client.sql("SELECT pg_backend_pid()")[0][0], signal.SIGKILL)
        client.sql = None


def clone(client: Client, op: Op) -> None:
    """Copies a database, and empties the copy. The next copy shows whether that, or a drop, touched the original."""
    for old, in client.sql("SELECT datname FROM pg_database WHERE datname LIKE 'copy%'"):
        client.sql(f"DROP DATABASE IF EXISTS {old} WITH (FORCE)")
    client.sql(f"CREATE DATABASE {(name := f'copy{client.seq}')} TEMPLATE unchanged")
    sql, chain = Session(database(client.load.addresses["writes"], name), "any", 60, client.load.over), Chain("unchanged", follows=False)
    chain.begin(sql, op)
    chain.add_up(sql, op, ["in parallel"])
    sql("TRUNCATE cells; UPDATE head SET step = 1")


class Together:
    def __init__(self, run: "Run") -> None:
        self.run, self.places, self.postgres = run, addresses.add_clients(run), start_postgres(run)
        self.late_reads: list[Op] = []  # those of the audit and of restored volumes
        self.tokens: dict[str, list[int]] = {"unchanged": []}
        writes = self.places["writes"]
        self.origins = {"outward": database(writes, "outward"), "inward": database(self.postgres, "inward")}
        self.followers = [("outward", database(self.postgres, "outward")), ("inward", database(writes, "inward")), ("inward", database(self.postgres, "echo"))]

    def execute(self, dsn: str, *statements: str) -> None:
        sql = Session(dsn, "any", 4 * self.run.deadline)
        for statement in statements:
            sql(statement)

    def subscribe(self) -> None:
        writes, postgres = self.places["writes"], self.postgres
        for server, names in (writes, ["outward", "inward", "unchanged"]), (postgres, ["outward", "inward", "echo"]):
            self.execute(server, "CREATE ROLE tenant")
            for name in names:
                self.execute(server, f"CREATE DATABASE {name}")
                self.execute(database(server, name), SCHEMA, PUBLISH)
        for dsn in *self.origins.values(), database(writes, "unchanged"):
            self.execute(dsn, FILL)
        for way, sign in PLANS.items():
            plan = answer(self.origins["outward"], WAYS[way].replace(SUMS, f"EXPLAIN ANALYZE {SUMS}").format(cut=50), 4 * self.run.deadline)
            expect(self.run, "vacuous", f"the plan of the scan {way} is {plan}", sign in str(plan))
        clients.create_tables(postgres)
        self.execute(postgres, "TRUNCATE wallets")
        self.execute(writes, PUBLISH)
        every_node = make_conninfo(self.run.cluster.dsn, target_session_attrs="read-write")
        sources = [self.origins["outward"], self.origins["inward"], database(every_node, "inward"), every_node]
        for number, (target, source) in enumerate(zip([*(dsn for _, dsn in self.followers), postgres], sources, strict=True)):
            create = f"CREATE SUBSCRIPTION stream{number} CONNECTION $${source}$$ PUBLICATION everything WITH (synchronous_commit = on)"
            self.execute(target, create)

    def add_writers(self) -> None:
        for name, dsn in self.origins.items():
            for _ in range(2):
                self.run.load.add(Chain(name, follows=False).advance, name, dsn, least=200, think=0.03)

    def await_step(self, dsn: str, step: int) -> bool:
        return bool(until(lambda: answer(dsn, f"SELECT 1 FROM head WHERE step >= {step}", CATCH_UP_LIMIT), CATCH_UP_LIMIT))

    def await_copies(self) -> None:
        """A subscriber's tables agree once each has been copied, and a later transaction has arrived."""
        def are_copied() -> bool:
            return not any(answer(dsn, "SELECT 1 FROM pg_subscription_rel WHERE srsubstate <> 'r'", CATCH_UP_LIMIT) for dsn in subscribers)

        subscribers, transfers = [self.postgres, *(dsn for _, dsn in self.followers)], "SELECT sum(version) FROM wallets"
        if not until(are_copied, CATCH_UP_LIMIT):
            raise Failure("the subscriptions' first copies did not end")
        made = answer(self.places["writes"], transfers, CATCH_UP_LIMIT)
        flow = all(self.await_step(dsn, answer(self.origins[name], "SELECT step + 1 FROM head", CATCH_UP_LIMIT)[0][0]) for name, dsn in self.followers)
        if not flow or not until(lambda: answer(self.postgres, transfers, CATCH_UP_LIMIT) > made, CATCH_UP_LIMIT):
            raise Failure("a stream did not flow after its first copies")

    def add_readers(self) -> None:
        add, writes = self.run.load.add, self.places["writes"]
        for name, follows in ("outward", False), ("inward", True):
            chain = Chain(name, follows)
            add(chain.maintain, "writes", database(writes, name), least=5, think=2)
            add(chain.trespass, "writes", database(writes, name), least=20, think=0.5)
            for node, dsn in self.run.load.dsns.items():
                add(chain.scan, node, database(dsn, name), least=15, think=0.7)
                add(chain.scan_late, node, database(dsn, name), least=0)
        for name, copy in ("outward", "outward"), ("inward", "echo"):
            add(Chain(name, follows=True).scan, SUBSCRIBER, database(self.postgres, copy), least=30, think=0.3)
        add(Client.read, SUBSCRIBER, self.postgres, least=100, think=0.03)
        add(clone, "writes", writes, least=3, think=5)
        add(crash, "postgres", self.postgres, least=1)

    def read_whole(self, chain: Chain, dsn: str, place: str, **fields: float) -> None:
        op: Op = {"type": "scan", "client": "audit", "seq": len(self.late_reads), "session": len(self.late_reads), "node": place, "start": now()}
        sql = Session(dsn, "any", CATCH_UP_LIMIT)
        chain.begin(sql, op)
        chain.add_up(sql, op, list(WAYS))
        self.late_reads.append(op | fields)

    def read_restored(self, dsn: str, moment: float) -> None:
        """A restore is judged as a read that was sent and answered at its moment."""
        for name, follows in ("outward", False), ("inward", True):
            self.read_whole(Chain(name, follows), database(dsn, name), "a restored volume", start=moment, seen=moment)

    def audit(self, final: dict[str, Any] | None) -> None:
        """With the load stopped, every subscriber must come to hold just what its source does."""
        def has_the_transfers() -> bool:
            copy = clients.audit(self.postgres)
            return bool(copy and final and all(sorted(copy[table]) == sorted(rows) for table, rows in final.items()))

        for name, dsn in self.origins.items():
            history = answer(dsn, "SELECT FROM head FOR UPDATE; SELECT DISTINCT step, token FROM trail ORDER BY step", CATCH_UP_LIMIT)[1:]
            self.tokens[name] = [token for _, token in history]
            self.read_whole(Chain(name, follows=False), dsn, name)
        for number, (name, dsn) in enumerate(self.followers):
            self.await_step(dsn, len(self.tokens[name]))
            self.read_whole(Chain(name, follows=True), dsn, f"the end of stream{number}", last=True)
        expect(self.run, "stream-lacks", "PostgreSQL's copy of the transfers differs from the audit", until(has_the_transfers, CATCH_UP_LIMIT))

    def judge(self, ops: list[Op]) -> dict[str, int]:
        for name, tokens in self.tokens.items():
            self.run.problems += chain_checks.violations([op for op in ops + self.late_reads if op.get("chain") == name], tokens)
        done = Counter(op["type"] for op in ops if op["outcome"] == "ok")
        expect(self.run, "vacuous", "no long snapshot was read to its end", done["scan_late"])
        return {kind: done[kind] for kind in ("advance", "scan", "scan_late", "maintain", "clone", "crash", "note")}


def begin(run: "Run", cluster: Networked) -> float:
    """The writer is killed while the subscriptions make their first copies. Returns a time from which every site can be judged."""
    together = Together(run)
    together.subscribe()
    together.add_writers()
    sleep(run.random.uniform(0, 0.5))
    cluster.kill(cluster.writer())
    run.recover(slow=True)
    together.await_copies()
    together.add_readers()
    run.together = together
    return float(run.note("every stream flows"))


def in_a_storm(run: "Run", cluster: Networked) -> None:
    began = begin(run, cluster)
    storm(run, cluster)
    archive_of(run).choose_moments(run, began)


def renew_certificate(run: "Run", cluster: Networked) -> None:
    def laggards() -> list[str]:
        shown = {name: ssl.get_server_certificate((cluster.nodes[name]["ip"], 7401), timeout=run.deadline) for name in cluster.names("replica", "storage")}
        return [name for name, certificate in shown.items() if certificate.strip() not in (cluster.dir / "secrets/node.pem").read_text()]

    cluster.note("renew the certificate")
    shell(cluster.binary, "certs", "--out", cluster.dir / "secrets")
    until(lambda: not laggards(), run.deadline)
    expect(run, "old-certificate", f"{laggards()} have not taken up the renewal", not laggards())


def rolling(run: "Run", cluster: Networked) -> None:
    """Every node is restarted in turn, as in an upgrade. Then the writer is lost with its zone's disks and one more, and it goes on changing."""
    began = begin(run, cluster)
    renew_certificate(run, cluster)
    for name in run.random.sample(nodes := cluster.names("replica", "storage"), len(nodes)):
        cluster.terminate(name)
        settle(run)
        sleep(1)
    run.window("flowing", began, now())
    await_standbys(run, cluster, 3)
    zone = storage_in(run, cluster.nodes[cluster.writer()]["zone"])
    lost = [*zone, next(name for name in run.storage() if name not in zone)]
    run.await_writes(cluster.kill(cluster.writer(), *lost))
    for name in lost:
        cluster.empty_disk(name)
    settle(run)
    while run.goes_on(began + run.seconds):
        sleep(run.random.uniform(1, 4))
        addresses.fail_over(run, cluster, run.random.choice(addresses.FAILOVERS))
        run.await_writes(now())
        settle(run)
    archive_of(run).choose_moments(run, began)


EVERYTHING = NET, *COLD, "--cache-mb=24", "--groups=24", "--archive=folder"

SCENARIOS = {
    "together-storm": (in_a_storm, 9, *EVERYTHING, "--standbys=always", "--repair-grace-s=3"),
    "together-power": (in_a_storm, 6, *EVERYTHING, "--disk-mb=1500"),
    "together-rolling": (rolling, 12, *EVERYTHING, "--standbys=always"),
}
