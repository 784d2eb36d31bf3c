"""The threads that one burst of long statements makes stay for as long as a light load goes on, and take the writer to gigabytes.

Promised (docs/operate/sizing.md): a database node needs `cache_mb` plus `client_memory_mb` and some to spare. The known issues allow more
only to a writer that is overloaded (W9621). Instead, after 600 sessions have each run one statement of about 40 ms and left, four sessions
keep some 360 threads alive, and the writer goes on growing to over 3 GB, with a cache of 64 MB and a budget of 256 MB. Spare threads are
woken in rotation, so none is ever idle for the 10 s after which it would end, and each fills a heap of its own.
The control runs the same four sessions without the burst, and has about 40 threads and 0.6 GB.
"""
import asyncio

from limits_rig import Wire, crowd, metric, resident_mb, threads
from rig import Cluster, Json, Option, args, verdict

BURST, STEADY, SECONDS, CACHE_MB, BUDGET_MB = 600, 4, 30, 64, 256
# The budgets, statistics, old pages, remembered commits, and 800 MB to spare.
ALLOWED_MB = CACHE_MB + BUDGET_MB + 64 + 128 + 128 + 800
LONG = "SELECT length(factorial(7000)::text)"
WRITE = "UPDATE documents SET body = repeat(factorial(3000 + (random() * 1000)::int)::text, 10 + (random() * 80)::int) WHERE id = {}"


async def run(writer: Json) -> Option:
    if not args.control:
        sessions = await crowd(writer["dsn"], BURST)
        await asyncio.gather(*(session(LONG) for session in sessions))
        for session in sessions:
            session.close()

    async def client(number: int, session: Wire) -> None:
        while True:
            await session(WRITE.format(number))

    clients = [asyncio.create_task(client(*it)) for it in enumerate(await crowd(writer["dsn"], STEADY))]
    seen = [(threads(writer["pid"]), resident_mb(writer["pid"]))]
    while len(seen) <= SECONDS // 5 and seen[-1][1] < 6000:
        await asyncio.sleep(5)
        seen.append((threads(writer["pid"]), resident_mb(writer["pid"])))
    for task in clients:
        task.cancel()
    return seen, metric(writer, "ledgerline_client_memory_bytes")


with Cluster(cache_mb=CACHE_MB, client_memory_mb=BUDGET_MB, no_tls=True) as cluster:
    cluster.session().must(f"CREATE TABLE documents (id int PRIMARY KEY, body text); INSERT INTO documents SELECT generate_series(0, {STEADY})")
    seen, charged = asyncio.run(run(cluster.members("writer")[0]))
verdict(seen[-1][1] > ALLOWED_MB,
        f"the writer's (threads, MB) every 5 s under {STEADY} sessions: {seen}; {ALLOWED_MB} MB are allowed, and {charged / 1e6:.0f} MB are charged")
