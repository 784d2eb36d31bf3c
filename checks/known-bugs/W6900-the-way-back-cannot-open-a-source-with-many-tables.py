"""Promised: to return, open the source "as `--finish` has printed" (docs/replication.md).

Happens: that statement locks each table that draws from a sequence, with its indexes, its sequence and its trigger. With enough
tables it fails, and the source stays closed. PostgreSQL's defaults do that at 3,000 tables; smaller ones keep this case quick.

Control: the source has room for more locks.
"""
import re

from rig import Cluster, args, verdict
from streams_rig import must_import, source, start_import

TABLES = 200
LIMITS = dict(max_locks_per_transaction=200 if args.control else 10, max_connections=20, shared_buffers="16MB")

with Cluster(replicas=0) as cluster, source(**LIMITS) as postgres:
    there = postgres.session()
    for number in range(TABLES):
        there.must(f"CREATE TABLE t{number} (id serial PRIMARY KEY)")
    must_import(cluster, postgres)
    said = start_import(cluster, postgres, "--finish", "--way-back").communicate()[0]
    printed = re.search("To undo that: (.*)", said)
    assert printed and "Send the clients" in said, said
    answer = postgres.session()(printed[1])
verdict(answer == "53200", f"the printed statement gave {answer}")
