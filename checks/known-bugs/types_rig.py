"""Runs the same steps on Ledgerline and on PostgreSQL 15, each case in a database of its own, and compares."""
import os
import subprocess
from collections.abc import Callable, Sequence

from psycopg.conninfo import make_conninfo

from rig import Cluster, Postgres, Server, Session, verdict


class Database:
    def __init__(self, server: Server, name: str) -> None:
        server.session().must(f"create database {name}")
        self.server, self.name, self.dsn = server, name, make_conninfo(server.dsn, dbname=name)

    def session(self) -> Session:
        return Session(self.dsn)

    def restored(self) -> "Database":
        """A new database on the same server, made by pg_dump and psql."""
        def tool(name: str) -> str:
            return os.path.join(os.environ.get("PGBIN", ""), name)
        copy = Database(self.server, self.name + "_restored")
        dump = subprocess.run([tool("pg_dump"), self.dsn], capture_output=True, check=True).stdout
        subprocess.run([tool("psql"), "-Xq", copy.dsn], input=dump, capture_output=True, check=True)
        return copy


def compare(*cases: Callable[[Database], object], allowed: Sequence[str] = ("0A000",)) -> None:
    """Each case takes a Database and returns its answer. `allowed` are the refusals that the documents permit."""
    with Cluster() as ours, Postgres() as reference:
        answers = [(it.__name__, *(it(Database(server, it.__name__)) for server in (reference, ours))) for it in cases]
    wrong = [f"{name}: PostgreSQL {want}, Ledgerline {got}" for name, want, got in answers if got != want and got not in allowed]
    verdict(bool(wrong), "; ".join(wrong) or str([got for _, _, got in answers]))
