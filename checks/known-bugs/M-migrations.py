#!/usr/bin/env python3
"""A migration must leave what PostgreSQL 15 leaves, or be refused. Each case of M-migrations.sql leaves something else.

It prints each case that fails. CASES=M10a,M10b runs only those. ANSWERS_DSN=… runs them on that server instead, and empties
its database: on PostgreSQL 15 all pass. It needs psql and pg_dump.
"""
import contextlib, re
from pathlib import Path

from rig import *


def empty(dsn):
    session = Session(dsn)
    session.must("drop schema if exists public cascade; create schema public")
    session.link.close()


def restore(dsn):
    """None if the dump loads, and otherwise why not."""
    dump = subprocess.run(["pg_dump", dsn], capture_output=True, text=True)
    if dump.returncode:
        return "pg_dump failed: " + dump.stderr.splitlines()[0]
    empty(dsn)
    script = dump.stdout.replace("CREATE SCHEMA public;", "")
    load = subprocess.run(["psql", "-Xq", "-vON_ERROR_STOP=1", "-vVERBOSITY=sqlstate", dsn], input=script, capture_output=True, text=True)
    return "the restore fails with " + load.stderr.split()[-1] if load.returncode else None


def answer(dsn, body):
    link, got = Session(dsn, options="-c timezone=UTC").link, "ok"
    try:
        for sql in body.splitlines():
            if sql == "\\restore":
                if failure := restore(dsn):
                    return failure
                continue
            try:
                result = link.execute(sql.removeprefix("! ")).pgresult
            except psycopg.Error as error:
                return "refused" if sql.startswith("! ") and error.sqlstate == "0A000" else f"ERROR {error.sqlstate}"
            texts = [[result.get_value(row, at) for at in range(result.nfields)] for row in range(result.ntuples)]
            rows = ["|".join("NULL" if text is None else bytes(text).decode() for text in row) for row in texts]
            got = " / ".join(rows) or ("no rows" if result.nfields else "ok")
        return got
    finally:
        link.close()


table = Path(__file__).with_suffix(".sql").read_text()
cases = re.findall(r"(?m)^-- case (\w+): (.*)\n((?:[^-\n].*\n)+)-- expect: (.*)\n", table)
assert len(cases) == table.count("\n-- case "), "a case is malformed"
if only := os.environ.get("CASES"):
    cases = [case for case in cases if {case[0], case[0].rstrip("abcdef")} & set(only.split(","))]

failed, other = [], os.environ.get("ANSWERS_DSN")
with contextlib.nullcontext() if other else Cluster(replicas=0) as cluster:
    dsn = other or cluster.dsn
    for name, title, body, expected in cases:
        empty(dsn)
        if (got := answer(dsn, body)) not in (expected, "refused"):
            failed.append(name)
            print(f"{name} {title}\n    PostgreSQL: {expected}\n    here:       {got}", flush=True)
passed = [name for name, *_ in cases if name not in failed]
verdict(not passed, f"these cases now pass: {' '.join(passed)}" if passed else f"all differ from PostgreSQL: {' '.join(failed)}")
