"""docs/sql-differences.md: when "A client closes its connection", "Its statement ends within about 2 s".

A client locks a row, pipelines a long statement and 1,500 short ones, and closes. The long statement runs on, and keeps the
lock, though the server's socket has been closed by its peer. The control pipelines only 100.
"""
import time

from rig import Cluster, args, verdict

with Cluster(replicas=0, threads=2) as c:
    other, gone = c.session(), c.session()
    other.must("CREATE TABLE accounts AS SELECT 1 AS id")
    gone.must("BEGIN; SELECT FROM accounts FOR UPDATE")
    pg = gone.link.pgconn
    pg.enter_pipeline_mode()
    for sql in [b"SELECT pg_sleep(600)"] + [b"select 1"] * (100 if args.control else 1500):
        pg.send_query_params(sql, None)
        pg.pipeline_sync()
        if b"sleep" in sql:
            time.sleep(0.3)
    gone.link.close()
    time.sleep(10)
    answer = other("SELECT id FROM accounts FOR UPDATE NOWAIT")
    verdict(answer != [(1,)], f"ten seconds after the close, locking the row gave {answer}")
