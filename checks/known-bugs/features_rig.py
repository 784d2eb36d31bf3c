"""Runs the same steps on Ledgerline and on PostgreSQL 15, and compares what they return."""
from collections.abc import Callable

import psycopg

from rig import Cluster, Postgres, Server, Session, verdict


def copy_in(session: Session, sql: str, data: bytes) -> str | None:
    try:
        with session.link.cursor().copy(sql) as copy:
            copy.write(data)
        return "ok"
    except psycopg.Error as error:
        return error.sqlstate


def compare(*cases: Callable[[Server], object]) -> None:
    """Each case takes a server and returns its answer. One that returns "0A000" was refused, as docs/sql.md allows."""
    with Cluster() as ours, Postgres() as reference:
        answers = [(case.__name__, case(reference), case(ours)) for case in cases]
    wrong = [f"{name}: PostgreSQL {want}, Ledgerline {got}" for name, want, got in answers if got not in (want, "0A000")]
    verdict(bool(wrong), "; ".join(wrong) or str([got for _, _, got in answers]))
