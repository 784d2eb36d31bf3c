"""Records what is there once the load has ended: on each node, in the subscriber, in restores and in the logs."""

import random
import shutil
import subprocess
import time
from collections.abc import Sequence
from contextlib import suppress
from functools import partial
from pathlib import Path

import psycopg

from cluster_rig import LocalCluster, Program
from events import Event, Log, load
from fleet import Fleet, until
from workload import sweeps
from workload.client import failure
from workload.schema import CROWD, OWNERS, SHARED, VECTOR, fetch, table_sums


def contents(dsn: str) -> Event:
    with psycopg.connect(dsn, autocommit=True) as link:
        query = partial(fetch, link)
        link.execute("BEGIN ISOLATION LEVEL REPEATABLE READ")
        accounts, heads, pots, _ = query(VECTOR)[0]
        tables = SHARED + [f"own{o}" for o in range(OWNERS)]
        return dict(
            accounts=accounts,
            heads=heads,
            pots=pots,
            rows=query("SELECT * FROM ledger"),
            crowd=query(CROWD)[0],
            tally=[t for (t,) in query("SELECT id FROM tally")],
            turns=query("SELECT id, grp, n FROM turns WHERE id > 0"),
            tables=[[t, "true", table_sums(query, t)] for t in tables],
            ledger=query("SELECT count(*), coalesce(sum(id), 0)::bigint FROM ledger")[0],
            problems=[p for t in tables + ["ledger", "turns", "crowd1", "crowd2"] for p in query(f"SELECT * FROM ledgerline_verify('{t}') LIMIT 5")],
        )


def swept(dsn: str) -> Event:
    with psycopg.connect(dsn, dbname="sweeps", autocommit=True) as link:
        return sweeps.state(partial(fetch, link))


def nodes(log: Log, dsns: dict[str, str], names: Sequence[str]) -> None:
    for node in ["writer", *names]:
        for _ in range(5):
            try:
                start = time.monotonic()
                log.put("audit", **contents(dsns[node]), start=start, node=node)
                log.put("swept", **swept(dsns[node]), start=start, node=node)
                break
            except psycopg.Error as error:
                log.put("error", **failure(error))
                time.sleep(1)


def mirror(f: Fleet) -> None:
    with psycopg.connect(f.dsns["writer"], autocommit=True) as link, psycopg.connect(f.dsns["writer"] + " dbname=mirror", autocommit=True) as other:
        if not until(lambda: fetch(link, VECTOR)[0][:3] == fetch(other, VECTOR)[0][:3], 40):
            f.log.put("hung", clients=["mirror"], activity=repr(fetch(other, "SELECT * FROM pg_stat_subscription_stats")))


def await_standby(f: Fleet) -> None:
    """Waits until each of the standby's nodes shows a commit that is made now."""
    assert f.standby
    name = f"passed_{time.monotonic_ns()}"
    with psycopg.connect(f.dsns["writer"], autocommit=True) as link:
        link.execute(f"CREATE SCHEMA {name}")

    def shows(dsn: str) -> bool:
        with suppress(psycopg.Error), psycopg.connect(dsn, autocommit=True) as link:
            return bool(fetch(link, f"SELECT 1 FROM pg_namespace WHERE nspname = '{name}'"))
        return False

    for node, dsn in f.standby.dsns.items():
        if not until(partial(shows, dsn), 60):
            f.log.put("hung", clients=[node], activity=f.standby.tool("status").stdout)


def standby(f: Fleet) -> None:
    """After a planned move, the new region must have every commit."""
    assert f.standby
    await_standby(f)
    dsn = f.standby.promote(f.dsns["writer"], [f.dsns[node] for node in f.dbs])
    start = time.monotonic()
    try:
        f.log.put("audit", **contents(dsn), start=start, node="promoted")
        f.log.put("swept", **swept(dsn), start=start, node="promoted")
        with psycopg.connect(dsn, autocommit=True) as link:
            f.log.put("moved", ids=[number for (number,) in fetch(link, "SELECT id FROM moving")])
    except psycopg.Error as error:
        f.log.put("hung", clients=["promoted"], activity=str(error))
    f.standby.record(f.standby.tool("verify"))


def restores(binary: Program, root: Path, log: Log, archive: str, r: random.Random, count: int = 4, expires: bool = False) -> None:
    """To some of the marker's moments: one as a whole cluster, and the others read-only."""
    marks = [e for e in load(root, "marker") if e["type"] == "mark"][-40 if expires else 8 :]
    for i, mark in enumerate(r.sample(marks, min(count, len(marks)))):
        by, copy = r.choice(["time", "lsn"]), LocalCluster(binary, root / "restored")
        words = ["restore", "--from", archive, "--port=21010", f"--to-{by}", mark[by], "--cache-mb=64"]
        words += ["--read-only"] if i else ["--storage-nodes=6", "--replicas=0", "--journal-mb=16"]
        try:
            done = copy.tool(*words, timeout=90)
            if done.returncode:
                log.put("restore-refused", mark=mark, by=by, error=done.stderr[-600:])
            else:
                dsn = copy.status()["dsn"]
                log.put("restore", **contents(dsn), by=by, start=mark["start"], end=mark["end"], node=f"restore to {by} {mark[by]}")
                log.put("swept", **swept(dsn), start=mark["start"], node=f"restore to {by} {mark[by]}")
        except (psycopg.Error, subprocess.TimeoutExpired) as error:
            log.put("restore-refused", mark=mark, by=by, error=str(error))
        finally:
            copy.down()
            shutil.rmtree(copy.dir, ignore_errors=True)


def logs(f: Fleet) -> None:
    for path in f.root.glob("*/logs/*"):
        for line in path.read_text(errors="replace").splitlines():
            if "panicked" in line or "internal error" in line:
                f.log.put("panic", node=path.stem, line=line[:400])
