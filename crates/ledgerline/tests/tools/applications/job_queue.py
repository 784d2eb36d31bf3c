"""Pays drivers through the Procrastinate job queue. Takes a connection URL, and `fill` or `work`."""

import asyncio
import sys

from procrastinate import App, PsycopgConnector

DRIVERS = 200
connector = PsycopgConnector(conninfo=sys.argv[1])
app = App(connector=connector)


@app.task(name="pay", retry=True)
async def pay(driver: int) -> None:
    await connector.execute_query_async("INSERT INTO paid VALUES (%(driver)s) ON CONFLICT DO NOTHING", driver=driver)


async def main(step: str) -> None:
    async with app.open_async():
        if step == "fill":
            await app.schema_manager.apply_schema_async()
            for driver in range(DRIVERS):
                await pay.configure(lock=f"bank {driver % 7}").defer_async(driver=driver)
            return
        # This is the only worker, so any job that is running was a dead one's.
        for job in await app.job_manager.get_stalled_jobs(seconds_since_heartbeat=0):
            await app.job_manager.retry_job(job)
        await app.run_worker_async(concurrency=4, wait=False)


asyncio.run(main(sys.argv[2]))
