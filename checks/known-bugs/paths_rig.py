"""Runs the same statements on Ledgerline and on PostgreSQL 15, each case in a database of its own."""
from rig import Cluster, Postgres, Server, Session, verdict


def in_new_database(server: Server, name: str) -> Session:
    server.session().must(f"CREATE DATABASE {name}")
    return server.session(dbname=name)


def compare(**cases: tuple[str, list[str]]) -> None:
    """A case is (set-up, statements). A statement that Ledgerline refuses with 0A000 ends its case, as docs/sql.md allows."""
    wrong = []
    with Cluster() as ours, Postgres() as reference:
        for name, (setup, statements) in cases.items():
            sessions = [in_new_database(server, name) for server in (reference, ours)]
            for session in sessions:
                session.must(setup)
            for sql in statements:
                want, got = (session(sql) for session in sessions)
                if got == "0A000":
                    break
                if got != want:
                    wrong.append(f"{name}: {' '.join(sql.split())[:70]}: PostgreSQL {want}, Ledgerline {got}")
    verdict(bool(wrong), "; ".join(wrong) or f"{len(cases)} cases agree")
