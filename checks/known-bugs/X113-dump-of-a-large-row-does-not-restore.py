"""Promised (docs/sql-limits.md, Sizes): a stored row may have 200 MB, and pg_dump works. COPY TO writes lines of up to 1 GB,
but COPY FROM takes only 256 MB, which no document says. A bytea of 140 MB is 280 MB as text, so its table is dumped without a
warning and cannot be restored. The control's value has 100 MB."""
import os
import subprocess

from rig import Cluster, args, verdict

size = 100_000_000 if args.control else 140_000_000
def run(program: str, *words: str) -> subprocess.CompletedProcess[str]:
    return subprocess.run([f"{os.environ['PGBIN']}/{program}", *words], capture_output=True, text=True, timeout=90)
with Cluster(replicas=0) as cluster:
    s, dump = cluster.session(), f"{cluster.dir}/dump"
    s.must("create table t(id int primary key, b bytea); insert into t values (1, 'small')")
    s.must(f"insert into t values (2, convert_to(repeat('x', {size}), 'utf8'))")
    run("pg_dump", "-Fc", "-f", dump, cluster.dsn).check_returncode()
    s.must("drop table t")
    restored = run("pg_restore", "-d", cluster.dsn, dump)
    rows = s("select id, length(b) from t order by id")
verdict(rows != [(1, 5), (2, size)], f"restored {rows}; {' '.join(restored.stderr.split())[:150]}")
