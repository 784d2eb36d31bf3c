"""What the reproducers for import, subscriptions and slots share."""
import os
import subprocess
import time
from collections.abc import Callable

from psycopg.conninfo import conninfo_to_dict, make_conninfo

from rig import Cluster, Option, Postgres, Session, T, args


def source(**settings: Option) -> Postgres:
    """A PostgreSQL server that can publish."""
    settings.setdefault("wal_level", "logical")
    return Postgres(**settings)


def until(test: Callable[[], T], seconds: float = 20) -> T:
    deadline = time.monotonic() + seconds
    while not (answer := test()) and time.monotonic() < deadline:
        time.sleep(0.05)
    return answer


def start_import(cluster: Cluster, postgres: Postgres, *flags: str, dsn: str | None = None) -> subprocess.Popen[str]:
    """Starts `ledgerline import`, with the source's own pg_dump."""
    command = [args.binary, "import", "--dir", cluster.dir, "--from", dsn or postgres.dsn, *flags]
    path = dict(os.environ, PATH=f"{postgres.bin}:{os.environ['PATH']}")
    return subprocess.Popen(command, env=path, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)


def outcome(process: subprocess.Popen[str], seconds: float = 100) -> tuple[int | None, str]:
    """Its exit code, which is None if it had to be stopped, and its last words."""
    try:
        said, code = process.communicate(timeout=seconds)[0], process.returncode
    except subprocess.TimeoutExpired:
        process.kill()
        said, code = process.communicate()[0], None
    return code, " | ".join(said.strip().splitlines()[-3:])[-400:]


def run_import(cluster: Cluster, postgres: Postgres, *flags: str, dsn: str | None = None, seconds: float = 100) -> tuple[int | None, str]:
    return outcome(start_import(cluster, postgres, *flags, dsn=dsn), seconds)


def must_import(cluster: Cluster, postgres: Postgres, *flags: str, dsn: str | None = None) -> str:
    code, said = run_import(cluster, postgres, *flags, dsn=dsn)
    assert code == 0, said
    return said


def conninfo(dsn: str, **changes: Option) -> str:
    """A connection string of keywords, ready to stand between single quotes."""
    return make_conninfo("", **(conninfo_to_dict(dsn) | changes)).replace("'", "''")


def last_error(session: Session) -> str | None:
    rows = session("SELECT last_error FROM pg_stat_subscription_stats WHERE last_error IS NOT NULL")
    return " ".join(rows[0][0].split()) if isinstance(rows, list) and rows else None


def is_copied(session: Session) -> bool:
    return session("SELECT bool_and(srsubstate = 'r') FROM pg_subscription_rel") == [(True,)]
