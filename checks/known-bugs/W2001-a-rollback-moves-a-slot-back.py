"""Promised: a later ROLLBACK does not move a slot back (docs/replication.md).

asyncpg's fetchval and fetchrow ask for one row, so their portal is left suspended. In a block, such a call of
pg_logical_slot_get_changes or pg_replication_slot_advance succeeds, and after ROLLBACK the changes are back.
The control uses fetch, which sets no limit.
"""
import asyncio

import asyncpg

from rig import Cluster, Postgres, Server, args, verdict

CALLS = ["SELECT array_agg(data) FROM pg_logical_slot_get_changes('s', NULL, NULL)",
         "SELECT end_lsn::text FROM pg_replication_slot_advance('s', pg_current_wal_lsn())"]


async def play(server: Server) -> list[int]:
    sql, left = server.session(), []
    info = sql.link.info
    link = await asyncpg.connect(host=info.host, port=info.port, user=info.user, password=info.password, database=info.dbname)
    sql.must("CREATE TABLE t (id serial PRIMARY KEY)")
    for call in CALLS:
        sql.must("SELECT pg_create_logical_replication_slot('s', 'test_decoding')")
        sql.must("INSERT INTO t DEFAULT VALUES")
        await link.execute("BEGIN")
        assert await (link.fetch if args.control else link.fetchval)(call)
        await link.execute("ROLLBACK")
        left.append(len(sql.must("SELECT 1 FROM pg_logical_slot_peek_changes('s', NULL, NULL) WHERE data LIKE 'table%'")))
        sql.must("SELECT pg_drop_replication_slot('s')")
    await link.close()
    return left


with Postgres(wal_level="logical") as postgres, Cluster() as cluster:
    expected, got = asyncio.run(play(postgres)), asyncio.run(play(cluster))
verdict(got != expected, f"changes left in PostgreSQL {expected}, in Ledgerline {got}")
