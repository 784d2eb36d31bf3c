"""Promised (docs/sql.md): "No clause is ignored in silence". docs/partitions.md: work on a partition keeps out those who *write* through its
ancestors, and "waits for no reader" of them.

LOCK TABLE ONLY of the parent locks every partition too. LOCK TABLE of one partition locks the parent in ACCESS EXCLUSIVE mode, so it stops,
and waits for, every reader of the other partitions.
Control: both locks are in EXCLUSIVE mode, which lets readers in.
"""
from collections.abc import Sequence

from partitions_rig import compare
from rig import Session, args


def run(dsn: str, _: object) -> Sequence[object]:
    holder, reader, answers = Session(dsn), Session(dsn), []
    holder.must("""CREATE TABLE bills (month int) PARTITION BY LIST (month); CREATE TABLE bills_1 PARTITION OF bills FOR VALUES IN (1);
                   CREATE TABLE bills_2 PARTITION OF bills FOR VALUES IN (2)""")
    reader.must("SET lock_timeout = '1s'")
    for locked, read in [("ONLY bills", "bills_2"), ("bills_1", "bills WHERE month = 2")]:
        holder.must(f"BEGIN; LOCK TABLE {locked}" + (" IN EXCLUSIVE MODE" if args.control else ""))
        answers.append(reader(f"SELECT count(*) FROM {read}"))
        holder.must("ROLLBACK")
    return answers


compare(run)
