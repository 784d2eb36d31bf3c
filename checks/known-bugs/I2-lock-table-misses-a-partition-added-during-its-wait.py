"""Promised (docs/sql.md; PostgreSQL's manual for LOCK): the table and all its descendants are locked, so nobody else writes them.

LOCK TABLE waits for a transaction that adds a partition, and then does not lock that partition. Another session commits
a row there, and the holder of the EXCLUSIVE lock sees its table's sum change.
Control: the partition is committed before the LOCK begins.
"""
import threading
import time
from collections.abc import Sequence

from partitions_rig import compare
from rig import Session, args


def run(dsn: str, _: object) -> Sequence[object]:
    holder, adder, writer = Session(dsn), Session(dsn), Session(dsn)
    holder.must("""CREATE TABLE bills (month int, cents int) PARTITION BY LIST (month);
                   CREATE TABLE bills_1 PARTITION OF bills FOR VALUES IN (1); INSERT INTO bills VALUES (1, 100)""")
    adder.must("BEGIN; CREATE TABLE bills_2 PARTITION OF bills FOR VALUES IN (2)" + ("; COMMIT" if args.control else ""))
    locking = threading.Thread(target=holder.must, args=["BEGIN; LOCK TABLE bills IN EXCLUSIVE MODE"])
    locking.start()
    time.sleep(1)
    adder.must("COMMIT")
    locking.join()
    writer.must("SET lock_timeout = '1s'")
    total = "SELECT sum(cents) FROM bills"
    return [holder(total), writer("INSERT INTO bills_2 VALUES (2, 50)"), holder(total)]


compare(run)
