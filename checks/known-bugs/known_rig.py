"""What these reproducers share: several small clusters in one folder, and the steps of docs/operate/migrate.md."""
import os
import re
import shutil
import signal
import subprocess
import tempfile
from collections.abc import Callable, Iterable
from pathlib import Path
from typing import Self

from cluster_rig import LocalCluster, flags
from rig import Cluster, Json, Option, Postgres, Session, args, until, verdict
from streams_rig import conninfo


class Site(LocalCluster):
    """Its nodes reach their archive through the link `mount`, and everybody else at `url`."""

    command_seconds = 120

    def __init__(self, root: Path, name: str, port: int) -> None:
        super().__init__(args.binary, root / name)
        self.archive, self.mount = root / f"{name}-store" / "archive", root / f"{name}-mount"
        self.archive.mkdir(parents=True)
        self.mount.symlink_to(self.archive.parent)
        self.url = f"file://{self.archive}"
        self.shape = dict(port=port, storage_nodes=6, replicas=0, cache_mb=64, journal_mb=32)

    def create(self) -> Self:
        self.up(*flags(**self.shape, groups=8, archive=f"file://{self.mount}/archive"))
        return self

    def lose_archive(self) -> None:
        self.mount.unlink()

    def make(self, command: str, source: "Site", *more: object, before: Iterable[str] = ()) -> subprocess.CompletedProcess[str]:
        """`restore` or `clone`, which may fail."""
        line = self.command_line(command, "--from", source.url, *more, *flags(**self.shape))
        return subprocess.run([*before, *line], stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True, timeout=120)

    def follow(self, source: "Site") -> None:
        self.run("restore", "--from", source.url, "--follow", *flags(**self.shape, archive=self.url))
        assert until(lambda: self.region().get("lag_ms") is not None, 30)

    def region(self) -> Json:
        return self.status().get("region") or {}

    def session(self, **login: Option) -> Session:
        leader = until(lambda: [node for node in self.members("writer") if node["up"]], 30)[0]
        return Session(leader["dsn"], target_session_attrs="any", **login)

    def kill(self) -> None:
        for file in sorted(self.dir.glob("run/*.pid")):
            try:
                pid = int(file.read_text().split()[0])
                if str(self.dir) in Path(f"/proc/{pid}/cmdline").read_text():
                    os.kill(pid, signal.SIGKILL)
            except (OSError, ValueError, IndexError):
                pass


class Sites:
    """Gives up to three sites, which are stopped and deleted on leaving the `with` block."""

    def __init__(self, count: int = 2) -> None:
        self.root = Path(tempfile.mkdtemp(prefix="sites-"))
        self.all = [Site(self.root, name, args.port + 33 * at) for at, name in enumerate(["west", "east", "north"][:count])]

    def __enter__(self) -> list[Site]:
        return self.all

    def __exit__(self, *_: object) -> None:
        for site in self.all:
            site.kill()
        until(self.delete, 10)

    def delete(self) -> bool:
        shutil.rmtree(self.root, ignore_errors=True)
        return not self.root.exists()


def warns(said: str) -> bool:
    return bool(re.search("warn|behind|may lack|may be missing|may have later", said, re.I))


def source_server(**settings: Option) -> Postgres:
    return Postgres(wal_level="logical", wal_retrieve_retry_interval="300ms", **settings)


class Move:
    """A database `shop` on both sides. With `managed`, the login is its owner `master`, who is no superuser."""

    def __init__(self, cluster: Cluster, postgres: Postgres, managed: bool = False) -> None:
        self.cluster, self.postgres, login = cluster, postgres, "master" if managed else "postgres"
        root = postgres.session()
        if managed:
            root.must("CREATE ROLE master LOGIN CREATEDB REPLICATION IN ROLE pg_monitor, pg_signal_backend")
        root.must(f"CREATE DATABASE shop OWNER {login}")
        cluster.session().must("CREATE DATABASE shop")
        self.dsn = f"{postgres.dsn} user={login} dbname=shop"

    def source(self, **login: Option) -> Session:
        return Session(self.dsn, **login)

    def ledgerline(self) -> Session:
        return self.cluster.session(dbname="shop")

    def run(self, *words: str) -> tuple[int, str]:
        command = self.cluster.command_line("import", "--from", self.dsn, "--database", "shop", *words)
        path = dict(os.environ, PATH=f"{self.postgres.bin}:{os.environ['PATH']}")
        done = subprocess.run(command, env=path, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True, timeout=100)
        return done.returncode, " | ".join(done.stdout.strip().splitlines())

    def must(self, *words: str) -> str:
        code, said = self.run(*words)
        assert code == 0, said
        return said

    def finish_with_way_back(self) -> None:
        statement = re.findall(r"CREATE SUBSCRIPTION [^|]*", self.must("--finish", "--way-back"))[0]
        there = self.source()
        there.must("SET default_transaction_read_only = off")
        there.link.execute(statement.replace("…", conninfo(self.cluster.dsn, dbname="shop")))
        assert until(lambda: there("SELECT count(pid) FROM pg_stat_subscription WHERE received_lsn IS NOT NULL") != [(0,)], 20)
        there.link.close()


def same_as_postgres(case: Callable[[Cluster | Postgres], object]) -> None:
    """Runs `case(server)` on a new cluster and on PostgreSQL, and demands equal results, or a refusal (None) from Ledgerline."""
    with Cluster(replicas=0) as cluster, Postgres() as postgres:
        ours, theirs = case(cluster), case(postgres)
        verdict(ours is not None and ours != theirs, f"Ledgerline gives {ours}, and PostgreSQL {theirs}")


def dump_and_restore(source: str, target: str, postgres: Postgres) -> list[str]:
    """Returns the errors of the restore."""
    dump = subprocess.run([f"{postgres.bin}/pg_dump", "--no-owner", source], capture_output=True, text=True, check=True).stdout
    done = subprocess.run([f"{postgres.bin}/psql", "-qX", target], input=dump, capture_output=True, text=True)
    return re.findall("ERROR: +(.*)", done.stderr)
