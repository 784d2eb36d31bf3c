"""What the reproducers about partitions share: the same SQL on Ledgerline and on PostgreSQL."""
import subprocess
from collections.abc import Callable, Sequence

from psycopg.conninfo import make_conninfo

from rig import Cluster, Postgres, Session, verdict


def compare(run: Callable[[str, str], Sequence[object]], may_refuse: bool = False) -> None:
    """Calls `run(dsn, postgres_bin)` for both servers. Its answers must be the same. With `may_refuse`, a 0A000 among ours will do."""
    with Cluster() as cluster, Postgres() as postgres:
        expected = run(postgres.dsn, postgres.bin)
        got = run(cluster.nodes("writer")[0]["dsn"], postgres.bin)
    verdict(got != expected and not (may_refuse and "0A000" in got), f"Ledgerline {got}; PostgreSQL {expected}")


def compare_steps(setup: str, steps: Sequence[str], may_refuse: bool = False) -> None:
    """`setup` must succeed. The answers to `steps` are compared."""

    def run(dsn: str, _: object) -> Sequence[object]:
        sql = Session(dsn)
        sql.must(setup)
        return [sql(step) for step in steps]

    compare(run, may_refuse)


def dump_and_restore(dsn: str, bin: str, into: str | None = None) -> tuple[Session, list[str]]:
    """Restores a plain dump into a new database. Returns a session there, and the errors."""
    into = into or dsn
    Session(into).must("CREATE DATABASE restored")
    restored = make_conninfo(into, dbname="restored")
    dump = subprocess.run([f"{bin}/pg_dump", "--no-owner", dsn], capture_output=True, text=True, check=True).stdout
    said = subprocess.run([f"{bin}/psql", "-Xq", restored], input=dump, capture_output=True, text=True).stderr
    return Session(restored), [line for line in said.splitlines() if "ERROR" in line]
