#!/usr/bin/env python3
"""docs/sql.md promises PostgreSQL 15's answer, or 0A000. Each case of Q-answers.sql gets another answer, from one session.

It prints each case that fails. CASES=Q12a,Q12b runs only those. ANSWERS_DSN=… runs them on that server instead, and empties
its database: on PostgreSQL 15 all pass. It needs psql and pg_dump.
"""
import contextlib, re
from pathlib import Path

from rig import *


def empty(dsn):
    session = Session(dsn)
    for (name,) in session.must("select nspname::text from pg_namespace where nspname !~ '^pg_|^information_schema$'"):
        session.must(f'drop schema "{name}" cascade')
    session.must("create schema public")
    session.link.close()


def restore(dsn):
    """None if the dump loads, and otherwise why not."""
    dump = subprocess.run(["pg_dump", dsn], capture_output=True, text=True)
    if dump.returncode:
        return "pg_dump failed: " + dump.stderr.splitlines()[0]
    empty(dsn)
    script = dump.stdout.replace("CREATE SCHEMA public;", "")
    load = subprocess.run(["psql", "-Xq", "-vON_ERROR_STOP=1", "-vVERBOSITY=sqlstate", dsn], input=script, capture_output=True, text=True)
    return " ".join(load.stderr.replace("ERROR:", "ERROR").split()[-2:]) if load.returncode else None


def answer(dsn, body):
    link, got = Session(dsn).link, "ok"
    try:
        for sql, data in re.findall(r"(?m)^([^>\n].*)\n((?:> .*\n)*)", body):
            if sql == "\\restore":
                if failure := restore(dsn):
                    return failure
            elif data:
                with link.cursor().copy(sql) as copy:
                    copy.write(re.sub(r"(?m)^> ", "", data))
            else:
                result = link.execute(sql).pgresult
                texts = [[result.get_value(row, at) for at in range(result.nfields)] for row in range(result.ntuples)]
                rows = ["|".join("NULL" if text is None else bytes(text).decode() for text in row) for row in texts]
                got = " / ".join(rows) or ("no rows" if result.nfields else "ok")
        return got
    except psycopg.Error as error:
        return f"ERROR {error.sqlstate}"
    finally:
        link.close()


table = Path(__file__).with_suffix(".sql").read_text()
cases = re.findall(r"(?m)^-- case (\w+): (.*)\n((?:[^-\n].*\n)+)-- expect: (.*)\n((?:-- also: .*\n)*)", table)
assert len(cases) == table.count("\n-- case "), "a case is malformed"
if only := os.environ.get("CASES"):
    cases = [case for case in cases if {case[0], case[0].rstrip("abcde")} & set(only.split(","))]

failed, other = [], os.environ.get("ANSWERS_DSN")
with contextlib.nullcontext() if other else Cluster(replicas=0) as cluster:
    dsn = other or cluster.dsn
    for name, title, body, expected, also in cases:
        empty(dsn)
        if (got := answer(dsn, body)) not in [expected, *re.findall(r"-- also: (.*)", also)]:
            failed.append(name)
            print(f"{name} {title}\n    PostgreSQL: {expected}\n    here:       {got}", flush=True)
passed = [name for name, *_ in cases if name not in failed]
verdict(not passed, f"these cases now pass: {' '.join(passed)}" if passed else f"all differ from PostgreSQL: {' '.join(failed)}")
