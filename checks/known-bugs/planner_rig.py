"""Sends the same statements to Ledgerline and to PostgreSQL 15, and compares the answers."""
from rig import Cluster, Postgres, verdict


def compare(setup: str, *statements: str) -> None:
    """A statement that gets 0A000 was refused, as docs/sql.md allows."""
    with Cluster() as cluster, Postgres() as postgres:
        ours, reference = cluster.session(), postgres.session()
        ours.must(setup)
        reference.must(setup)
        answers = [(sql, reference(sql), ours(sql)) for sql in statements]
    wrong = [f"{sql}: PostgreSQL {want}, Ledgerline {got}" for sql, want, got in answers if got not in (want, "0A000")]
    verdict(bool(wrong), f"{len(wrong)} of {len(answers)} differ. " + "; ".join(wrong))
