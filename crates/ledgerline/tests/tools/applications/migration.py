"""Changes a table's columns while asyncpg's pool reads and writes it through cached statements. Takes a connection URL."""

import asyncio
import sys

import asyncpg

STEPS = [
    "ALTER TABLE wallets ADD currency varchar(3) NOT NULL DEFAULT 'EUR'",
    "ALTER TABLE wallets ALTER currency TYPE varchar(8)",
    "CREATE INDEX CONCURRENTLY ON wallets (currency)",
    "ALTER TABLE wallets ALTER cents TYPE bigint",
]
CLIENTS, CALLS = 4, 25


async def main() -> None:
    async with asyncpg.create_pool(sys.argv[1], min_size=CLIENTS + 1, max_size=CLIENTS + 1) as pool:

        async def use(wallet: int) -> None:
            for _ in range(CALLS):
                await pool.fetchrow("UPDATE wallets SET cents = cents + 1 WHERE id = $1 RETURNING *", wallet)

        await pool.execute("CREATE TABLE wallets (id int PRIMARY KEY, cents int)")
        await pool.execute("INSERT INTO wallets SELECT generate_series(0, $1 - 1), 0", CLIENTS)
        for step in ["SELECT 1", *STEPS, "SELECT 1"]:
            await asyncio.gather(*map(use, range(CLIENTS)), pool.execute(step))
        print(await pool.fetchval("SELECT sum(cents) || min(currency) FROM wallets"))
        await pool.execute("DROP TABLE wallets")


asyncio.run(main())
