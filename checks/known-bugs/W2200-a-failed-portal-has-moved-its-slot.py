"""Promised: pg_logical_slot_get_changes moves the slot only once its statement has succeeded (docs/replication.md).

A consumer reads the call through asyncpg's cursor, and stores each row on the same connection. The first INSERT stores the
suspended call's move. A lock timeout then fails the call's next fetch, and the retry finds none of the changes.
The control keeps the rows in the client meanwhile.
"""
import asyncio

import asyncpg

from rig import Cluster, args, verdict

GET = """SELECT data, pg_advisory_xact_lock(n)::text FROM pg_logical_slot_get_changes('s', NULL, NULL)
         WITH ORDINALITY AS changes (lsn, xid, data, n) WHERE data LIKE 'table public.t:%'"""


async def consume(cluster: Cluster) -> None:
    sql = cluster.session()
    sql.must("CREATE TABLE t (id int PRIMARY KEY); CREATE TABLE sink (data text)")
    sql.must("SELECT pg_create_logical_replication_slot('s', 'test_decoding')")
    sql.must("INSERT INTO t SELECT generate_series(1, 100)")
    info = sql.link.info
    link = await asyncpg.connect(host=info.host, port=info.port, user=info.user, password=info.password, database=info.dbname)
    sql.must("SELECT pg_advisory_lock(50)")
    await link.execute("SET lock_timeout = 200")
    try:
        async with link.transaction():
            cursor = await link.cursor(GET)
            [first] = await cursor.fetch(1)
            if not args.control:
                await link.execute("INSERT INTO sink VALUES ($1)", first[0])
            await cursor.fetch(1000)
            raise AssertionError("the call succeeded")
    except asyncpg.LockNotAvailableError:
        sql.must("SELECT pg_advisory_unlock(50)")
        await link.close()


with Cluster(threads=2) as cluster:
    asyncio.run(consume(cluster))
    stored, left = (len(cluster.session().must(query)) for query in ("TABLE sink", GET))
verdict(stored + left < 100, f"the call got 55P03; of 100 changes, {stored} are stored and the retry gets {left}")
