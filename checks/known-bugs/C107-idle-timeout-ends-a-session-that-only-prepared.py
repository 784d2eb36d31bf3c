"""Promised: stock clients work, and timeouts work as in PostgreSQL (README, docs/sql.md).

asyncpg prepares a statement with Parse, Describe and Flush, and sends no Sync until it runs one. It has begun no transaction.
With idle_in_transaction_session_timeout set, Ledgerline ends that connection with 25P03, and PostgreSQL does not.
The control runs the statement once before it pauses.
"""
import asyncio

import asyncpg

from rig import Cluster, Postgres, Server, args, verdict


async def play(server: Server) -> object:
    session = server.session()
    info = session.link.info
    link = await asyncpg.connect(host=info.host, port=info.port, user=info.user, password=info.password, database=info.dbname,
                                 server_settings={"idle_in_transaction_session_timeout": "500"})
    statement = await link.prepare("SELECT $1::int")
    if args.control:
        await statement.fetchval(7)
    await asyncio.sleep(1.5)
    try:
        return await statement.fetchval(7)
    except (asyncpg.InterfaceError, asyncpg.PostgresError) as error:
        return str(error)
    finally:
        link.terminate()


with Postgres() as postgres, Cluster() as cluster:
    expected, got = asyncio.run(play(postgres)), asyncio.run(play(cluster))
verdict(got != expected, f"PostgreSQL gives {expected!r}, Ledgerline {got!r}")
