"""Promised (docs/sql.md): PostgreSQL 15's answer, or 0A000. docs/partitions.md says only that DDL on a partition keeps its ancestors' writers waiting.

A transaction inserts into this month through the parent, and then reads last month's partition. Between the two, a lone TRUNCATE of that
partition begins. It locks the partition and then waits for the parent, so the client's SELECT fails with 40P01.
Control: the TRUNCATE comes before the transaction.
"""
import threading
import time
from collections.abc import Sequence

from partitions_rig import compare
from rig import Session, args


def run(dsn: str, _: object) -> Sequence[object]:
    client, admin, truncated = Session(dsn), Session(dsn), []
    admin.must("""CREATE TABLE bills (month int) PARTITION BY LIST (month); CREATE TABLE bills_1 PARTITION OF bills FOR VALUES IN (1);
                  CREATE TABLE bills_2 PARTITION OF bills FOR VALUES IN (2)""")
    truncate = threading.Thread(target=lambda: truncated.append(admin("TRUNCATE bills_1")))
    if args.control:
        truncate.start()
        truncate.join()
    client.must("BEGIN; INSERT INTO bills VALUES (2)")
    if not args.control:
        truncate.start()
    time.sleep(0.5)
    answers = [client("SELECT count(*) FROM bills_1"), client("COMMIT")]
    truncate.join()
    return answers + truncated


compare(run)
