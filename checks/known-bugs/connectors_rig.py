"""A source with a database `shop`, a managed provider's roles, and the steps of docs/operate/migrate.md."""
import os
import re
import subprocess

from rig import Cluster, Option, Postgres, Session, ports, until
from streams_rig import conninfo

PROVIDER = """CREATE ROLE rds_superuser; GRANT pg_monitor, pg_signal_backend TO rds_superuser;
    CREATE ROLE master LOGIN CREATEDB CREATEROLE REPLICATION IN ROLE rds_superuser;
    DO $$ BEGIN IF to_regrole('pg_create_subscription') IS NOT NULL THEN GRANT pg_create_subscription TO rds_superuser; END IF; END $$"""


def server(version: int = 15, second: bool = False, **settings: Option) -> Postgres:
    postgres = Postgres(bin=os.environ["PG18BIN"] if version == 18 else None, wal_level="logical", wal_retrieve_retry_interval="300ms", **settings)
    if second:
        postgres.settings["port"] = ports.postgres - 1
        postgres.dsn = postgres.dsn.replace(str(ports.postgres), str(ports.postgres - 1))
    return postgres


class Move:
    """With `managed`, the login is `master`, which owns `shop` and is no superuser."""

    def __init__(self, cluster: Cluster, postgres: Postgres, managed: bool = False, theirs: str = "", ours: str = "", name: str = "shop") -> None:
        self.cluster, self.postgres, self.name, self.login = cluster, postgres, name, "master" if managed else "postgres"
        root = postgres.session()
        if managed and root("SELECT to_regrole('master')") == [(None,)]:
            root.must(PROVIDER)
        root.must(f"CREATE DATABASE {name} OWNER {self.login} {theirs}")
        cluster.session().must(f"CREATE DATABASE {name} {ours}")
        self.dsn = f"{postgres.dsn} user={self.login} dbname={name}"

    def source(self, **login: Option) -> Session:
        return Session(self.dsn, **login)

    def ledgerline(self, **login: Option) -> Session:
        return self.cluster.session(dbname=self.name, **login)

    def start(self, *flags: str) -> subprocess.Popen[str]:
        command = self.cluster.command_line("import", "--from", self.dsn, "--database", self.name, *flags)
        path = dict(os.environ, PATH=f"{self.postgres.bin}:{os.environ['PATH']}")
        return subprocess.Popen(command, env=path, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)

    def run(self, *flags: str, seconds: float = 100) -> tuple[int | None, str]:
        process = self.start(*flags)
        try:
            said, code = process.communicate(timeout=seconds)[0], process.returncode
        except subprocess.TimeoutExpired:
            process.kill()
            said, code = process.communicate()[0], None
        return code, said.strip()

    def must(self, *flags: str) -> str:
        code, said = self.run(*flags)
        assert code == 0, said
        return said

    def finish_with_way_back(self) -> None:
        """`--finish --way-back`, and then the statement that it prints."""
        statement = re.findall("CREATE SUBSCRIPTION .*", self.must("--finish", "--way-back"))[0]
        there = self.source()
        there.must("SET default_transaction_read_only = off")
        there.link.execute(statement.replace("…", conninfo(self.cluster.dsn, dbname=self.name)))
        assert until(lambda: there("SELECT count(pid) FROM pg_stat_subscription WHERE received_lsn IS NOT NULL") != [(0,)], 20)
        there.link.close()


def last(said: str, lines: int = 2) -> str:
    return " | ".join(said.splitlines()[-lines:])[-400:]
