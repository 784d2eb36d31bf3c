"""What one client may not do to the others, and what a load balancer is told."""
import os
import resource
import socket
import subprocess
import threading
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from time import monotonic as now, sleep

from bulk import Job
from clients import ERRORS, SNAPSHOT, Refused, Session
from cluster import until
from hazards import under_faults
from partitions import NET, expect, refuses, settle
from room import noise
from traps import ask

KEYS = 12
LOCKS = [("SELECT FROM t{} FOR SHARE", "UPDATE t{} SET id = id"), ("SELECT FROM t{} FOR KEY SHARE", "SELECT FROM t{} FOR UPDATE"),
         ("SELECT FROM t{}", "ALTER TABLE t{0} ADD extra int; ALTER TABLE t{0} DROP extra"),
         ("SELECT pg_advisory_xact_lock_shared({})", "SELECT pg_advisory_xact_lock({})")]  # shared, and alone


class Racer(Job):
    """Adds and removes parents and children on a few keys. Only the constraints keep them in order."""
    committed = refused = 0

    def create(self):
        self.sql("CREATE TABLE IF NOT EXISTS parent (id int PRIMARY KEY, code int UNIQUE, credit int CHECK (credit >= 0));"
                 "CREATE TABLE IF NOT EXISTS child (id int PRIMARY KEY, parent int REFERENCES parent ON UPDATE CASCADE,"
                 " guardian int REFERENCES parent ON DELETE SET NULL DEFERRABLE INITIALLY DEFERRED)")

    def step(self):
        try:
            self.sql("BEGIN ISOLATION LEVEL " + self.random.choice(["READ COMMITTED", "READ COMMITTED", "REPEATABLE READ", "SERIALIZABLE"]))
            for _ in range(self.random.randint(1, 3)):
                self.sql(self.random.choice([
                    "INSERT INTO parent VALUES ({}, {}, 3) ON CONFLICT DO NOTHING", "DELETE FROM parent WHERE id = {}",
                    "UPDATE parent SET id = {} WHERE id = {}", "UPDATE parent SET code = {}, credit = credit - 1 WHERE id = {}",
                    "INSERT INTO child VALUES ({}, {}, {})", "UPDATE child SET parent = {} WHERE id = {}",
                    "DELETE FROM child WHERE parent = {}"]).format(*self.random.choices(range(KEYS), k=3)))
                sleep(self.random.uniform(0, 0.005))
            self.sql("COMMIT")
            self.committed += 1
        except Refused as error:
            if not str(error).startswith(("23", "40")):
                raise
            self.refused += 1
            self.sql("ROLLBACK")
        self.sql(SNAPSHOT)
        parents, children = self.sql("SELECT id, code, credit FROM parent"), self.sql("SELECT id, parent, coalesce(guardian, parent) FROM child")
        self.sql("COMMIT")
        ids = {row[0] for row in parents}
        self.expect("constraint", "the list of orphans", [row for row in children if not ids.issuperset(row[1:])], [])
        self.expect("constraint", f"whether {parents} are unique and in credit",
                    len(parents) == len(ids) == len({row[1] for row in parents}) and all(row[2] >= 0 for row in parents), True)

    def finish(self):
        self.expect("verify", "what it finds", self.sql("SELECT kind FROM ledgerline_verify('parent') UNION SELECT kind FROM ledgerline_verify('child')"), [])
        self.expect("vacuous", "whether 20 transactions committed and 20 were refused", min(self.committed, self.refused) >= 20, True)


def lock_queues(run, cluster):
    """Four clients share a lock without a gap, and one that wants it alone must get it. Of two that deadlock, just one must fail."""
    def session():
        return Session(cluster.dsn, "read-write", 20)

    def share(sql, text, stop):
        turns = 0
        while not stop.is_set():
            sql(f"BEGIN; {text}; SELECT pg_sleep({run.random.uniform(0.1, 0.2)}); COMMIT")
            turns += 1
        return turns

    run.commit("CREATE TABLE t1 (id int PRIMARY KEY); CREATE TABLE t2 (LIKE t1); INSERT INTO t1 VALUES (1); INSERT INTO t2 VALUES (1)", 10)
    for shared, alone in LOCKS:
        with ThreadPoolExecutor(4) as pool:
            stop = threading.Event()
            sharers = [pool.submit(share, session(), shared.format(1), stop) for _ in range(4)]
            sleep(1)
            got = ask(session(), f"BEGIN; SET LOCAL lock_timeout = '10s'; {alone.format(1)}; COMMIT")
            stop.set()
            expect(run, "starved", f"`{alone}` gave {got} among clients of `{shared}`", not isinstance(got, str))
            expect(run, "vacuous", f"a client never got `{shared}`", all(sharer.result() for sharer in sharers))
            pair = [session(), session()]
            for number, sql in enumerate(pair):
                sql(f"BEGIN; {shared.format(1 + number)}")
            answers = list(pool.map(ask, pair, [f"{alone.format(2 - number)}; COMMIT" for number in range(2)]))
            expect(run, "starved", f"a deadlock over `{alone}` ended with {answers}", [got for got in answers if isinstance(got, str)] == ["40P01"])
        run.await_writes(cluster.kill(cluster.writer()))
        run.recover()


def false_tables(run, cluster):
    """A function is replaced under an index and a check. `verify` must find both on every node, and nothing in a sound table."""
    define = "CREATE OR REPLACE FUNCTION bent(n int) RETURNS int IMMUTABLE LANGUAGE plpgsql AS 'BEGIN RETURN {}; END'"
    run.commit(f"{define.format('n')}; CREATE TABLE false_table (id int PRIMARY KEY CHECK (bent(id) > 0)); CREATE INDEX ON false_table (bent(id));"
               " INSERT INTO false_table SELECT generate_series(1, 60000)", 60)
    run.commit(define.format("CASE WHEN n = 54321 THEN 0 ELSE n END"), 10)
    run.await_writes(cluster.kill(cluster.writer()))
    run.recover()
    for name, dsn in run.load.dsns.items():
        for table, wanted in ("false_table", {"missing_entry", "check"}), ("ledger", set()):
            done = subprocess.run([cluster.binary, "verify", "--table", table, "--dsn", dsn, "--authority", cluster.dir / "secrets/ca.pem"],
                                  capture_output=True, text=True, timeout=120)
            found = {kind for kind in ("missing_entry", "check") if f"(id)=(54321): {kind}" in done.stdout}
            expect(run, "verify", f"on {name}, {table} gave {done.stdout}{done.stderr}", (done.returncode, found) == (int(bool(wanted)), wanted))


def old_snapshots(run, cluster):
    """A snapshot on a replica outlives any log for the same rows, and is ended once it holds 64 MB. An idle transaction lives on."""
    run.commit("CREATE TABLE hot AS SELECT id, ''::bytea v FROM generate_series(1, 2000) id;"
               f" CREATE TABLE cold AS SELECT id, {noise(8)} v FROM generate_series(1, 300000) id", 60)
    sleep(1)
    reader, question = run.replica(), "SELECT (SELECT sum(length(v)) FROM hot), count(*) FROM cold"
    snapshot, idle = (Session(run.load.dsns[reader], "any", 60) for _ in range(2))
    snapshot(f"{SNAPSHOT}; SELECT FROM hot LIMIT 1")
    idle("BEGIN; SELECT FROM hot LIMIT 1")
    for _ in range(4):
        sql = Session(cluster.dsn, "read-write", 60)
        for _ in range(22):  # 45 MB
            sql(f"UPDATE hot SET v = {noise(16)}")
        cluster.note("switchover")
        cluster.call("switchover", "--to", next(name for name in run.load.dsns if name not in (reader, cluster.writer())), wait=run.deadline)
        run.recover()
        sleep(2)
    expect(run, "wrong-reply", f"a snapshot that holds one small table answered {(got := ask(snapshot, question))}", got == [[0, 300000]])
    sql = Session(cluster.dsn, "read-write", 60)
    for part in range(6 * 30):
        sql(f"UPDATE cold SET v = {noise(8)} WHERE (id - 1) / 10000 = {part % 30}")
        if part % 30 == 29 and (got := ask(snapshot, question)) != [[0, 300000]]:
            break
    expect(run, "unbounded", f"a snapshot that holds 150 MB answered {got}", got == "72000")
    expect(run, "wrong-reply", f"an idle READ COMMITTED transaction answered {(got := ask(idle, question))}", got == [[2000 * 1024, 300000]])


HOSTILE = {  # a statement, and the errors that may end it
    "DO $$ BEGIN LOOP END LOOP; END $$": "57014",
    "SELECT count(*) FROM wallets a, wallets b, wallets c, wallets d, wallets e, wallets f, wallets g WHERE a.id + g.id <> d.id": "57014",
    "WITH RECURSIVE r (n) AS (SELECT 1::bigint UNION SELECT n + 1 FROM r) SELECT max(n) FROM r": "57014 53200 54000",
    "SELECT cardinality(array_agg(repeat('x', 100000) || n)) FROM generate_series(1, 1000000) n": "57014 53200 54000",
    "SELECT bottomless(1)": "54001",
    "SELECT " + "1 + " * 100000 + "1": "53200 54000 54001",
}


def hostile_statements(run, cluster):
    """Each is sent on eight connections at once to the writer, with a timeout of 3 s, and then with none by a client that leaves."""
    run.commit("CREATE FUNCTION bottomless(n int) RETURNS int LANGUAGE plpgsql AS 'BEGIN RETURN bottomless(n + 1); END'", 10)
    start, epoch = now(), cluster.status()["epoch"]
    for text, errors in HOSTILE.items():
        cluster.note(text[:60])
        sessions = [Session(cluster.dsn, "read-write", 10) for _ in range(8)]
        for sql in sessions:
            sql("SET application_name = hostile; SET statement_timeout = '3s'")
        with ThreadPoolExecutor(len(sessions)) as pool:
            for got in pool.map(lambda sql: ask(sql, text), sessions):
                expect(run, "hostile", f"`{text[:40]}` gave {str(got)[:40]} within 10 s", str(got) in errors.split())
        for sql in sessions:
            with suppress(*ERRORS):
                sql("RESET statement_timeout")
                sql.pg.send_query(text.encode())
        sleep(0.5)
        for sql in sessions:
            sql.pg.finish()
        watcher = Session(cluster.dsn, "read-write", 10)
        expect(run, "hostile", f"`{text[:40]}` still runs 5 s after its client left",
               until(lambda: watcher("SELECT count(*) FROM pg_stat_activity WHERE application_name = 'hostile'") == [[0]], 5))
    run.window("flowing", start, now(), epochs=[epoch, cluster.status()["epoch"]])


def floods(run, cluster):
    """A stranger holds 3,000 connections to each port of the writer and of a storage node, and sends noise on some."""
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    start, epoch, writer = now(), cluster.status()["epoch"], cluster.writer()
    stranger = cluster.nodes["etcd-a"]["ip"][:-1] + "1"  # an address of the checker's that no client comes from
    for name, port in (writer, 5432), (writer, 7400), (writer, 7401), (store := run.storage()[0], 7400), (store, 7401):
        cluster.note("flood", name, port)
        if not (flooder := os.fork()):  # the checker's own sockets must stay low enough for select
            try:
                links = []
                for count in range(3000):
                    with suppress(OSError):
                        links.append(socket.create_connection((cluster.nodes[name]["ip"], port), 0.2, (stranger, 0)))
                        links[-1].send(os.urandom(run.random.randrange(200)) if count % 10 == 0 else b"")
                sleep(3)
            finally:
                os._exit(len(links) < 2500)
        while not (ended := os.waitpid(flooder, os.WNOHANG))[0]:
            expect(run, "shut-out", f"no login during a flood of {name}:{port}", not refuses(run.load.dsns[writer]))
            expect(run, "shut-out", f"no metrics during a flood of {name}:{port}", cluster.get(name, "metrics")[0] == 200)
            expect(run, "shut-out", f"status lost {name} in a flood of port {port}", all(node["up"] for node in cluster.status()["nodes"] if node["name"] == name))
            sleep(0.3)
        expect(run, "vacuous", f"fewer than 2,500 connections were made to {name}:{port}", ended[1] == 0)
    run.window("flowing", start, now(), epochs=[epoch, cluster.status()["epoch"]])


def load_balancer(run, cluster):
    """`/writer` and `/replica` say 200 on the nodes that serve, and on no node that has been unable to for 4 s."""
    def says(name, path):
        return cluster.get(name, path)[0] == 200

    for fault in "writer", "replica", "replica's storage", "quorum", "metadata":
        writer, replica = cluster.writer(), run.replica()
        for name in run.load.dsns:
            good, bad = ("writer", "replica") if name == writer else ("replica", "writer")
            expect(run, "status-lies", f"{name} is a healthy {good}, but /{good} is not 200", until(lambda: says(name, good), 5))
            expect(run, "status-lies", f"a replica, {name}, says 200 to /writer", name == writer or not says(name, bad))
        ends, unable = {"writer": ([[writer]], [writer]), "replica": ([[replica]], [replica]), "quorum": ([run.storage()[:3]], list(run.load.dsns)),
                        "replica's storage": ([[replica], cluster.names("storage")], [replica]), "metadata": ([cluster.names("meta")], [])}[fault]
        cluster.cut(*ends)
        sleep(4)
        for name in unable:
            for path in "writer", "replica":
                expect(run, "status-lies", f"with the {fault} cut off, {name} says 200 to /{path}", not says(name, path))
        if fault not in ("writer", "quorum"):
            expect(run, "status-lies", f"with the {fault} cut off, the writer does not say 200", until(lambda: says(writer, "writer"), 2))
        settle(run)


SCENARIOS = {
    "racing-constraints": (under_faults({f"racer{number}": Racer for number in range(6)}, think=0.01), 6),
    "old-snapshots": (old_snapshots, 6, "--snapshot-log-mb=64", "--journal-mb=16", "--cache-mb=4", "--groups=8"),
    "hostile-statements": (hostile_statements, 6, "--threads=4", "--client-memory-mb=512"),
    "lock-queues": (lock_queues, 6), "false-tables": (false_tables, 6, NET),
    "floods": (floods, 6, NET), "load-balancer": (load_balancer, 6, NET),
}
