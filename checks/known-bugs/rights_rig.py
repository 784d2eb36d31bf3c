"""What the cases about rights share: logins as ordinary roles, and `ledgerline import`."""
import os
import subprocess

import psycopg

from rig import Cluster, Option, Postgres, Server, Session, args

PASSWORD = "case-password"


def login(server: Server, role: str, **more: Option) -> Session:
    return server.session(user=role, password=PASSWORD, **more)


def can_log_in(server: Server, role: str, **more: Option) -> bool | None:
    try:
        login(server, role, **more).link.close()
        return True
    except psycopg.OperationalError:
        return False


def make_roles(session: Session, *roles: str) -> None:
    for role in roles:
        session.must(f"CREATE ROLE {role} LOGIN PASSWORD '{PASSWORD}'")


def error_of(session: Session, sql: str) -> str | None:
    """The whole text of the statement's error, or None."""
    try:
        session.link.execute(sql)
        return None
    except psycopg.Error as error:
        return f"{error.sqlstate} " + " ".join(str(error).split())


def start_import(cluster: Cluster, source: Postgres, *flags: str, dsn: str | None = None) -> subprocess.Popen[str]:
    env = os.environ | {"PATH": f"{source.bin}:{os.environ['PATH']}"}
    words = [args.binary, "import", "--dir", cluster.dir, "--from", dsn or source.dsn, *flags]
    return subprocess.Popen(words, env=env, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)


def end_import(process: subprocess.Popen[str], timeout: float = 80) -> tuple[int | None, str]:
    try:
        output = process.communicate(timeout=timeout)[0]
    except subprocess.TimeoutExpired:
        process.kill()
        output = process.communicate()[0] + " (did not return)"
    return process.returncode, " ".join(output.split())


def run_import(cluster: Cluster, source: Postgres, *flags: str, dsn: str | None = None) -> tuple[int | None, str]:
    """Returns the exit status, and all that it printed."""
    return end_import(start_import(cluster, source, *flags, dsn=dsn))
