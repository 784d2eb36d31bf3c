"""A gateway takes a healthy node that has a queue of short statements for dead, and ends a thousand sessions at a stroke with 08007.

Promised (docs/operate/gateway.md): a gateway is for thousands of connections, and a link ends when its node is silent, as after a crash.
Instead 4,000 sessions that each run a query of about 3 ms on the replicas' address lose their connections by the thousand, with "the
transaction may or may not have committed", though no node failed and `status` stays healthy.
The node's heartbeat waits in one queue with all of the link's statements. The control sends the same load straight to the replicas.
"""
import asyncio
import collections
import random
import time

from limits_rig import Wire, crowd
from rig import Cluster, Option, args, verdict

SESSIONS, SECONDS = 4000, 30


async def load(dsns: list[str]) -> Option:
    answers: collections.Counter[object] = collections.Counter()
    sessions = [(dsn, session) for dsn in dsns for session in await crowd(dsn, SESSIONS // len(dsns))]
    end = time.monotonic() + SECONDS

    async def client(dsn: str, session: Wire) -> None:
        while time.monotonic() < end:
            if not session.is_open:
                await asyncio.sleep(1)
                try:
                    session = await Wire.open(dsn)
                except OSError:
                    continue
            first = random.randrange(190_000)
            answer = await session(f"SELECT sum(length(md5(v))) FROM t WHERE id BETWEEN {first} AND {first + 6000}")
            answers[answer if isinstance(answer, str) else "ok"] += 1

    await asyncio.wait([asyncio.create_task(client(*it)) for it in sessions], timeout=SECONDS + 30)
    return answers


with Cluster(replicas=2, gateway=True, no_tls=True) as cluster:
    cluster.session().must("CREATE TABLE t (id bigint PRIMARY KEY, v text); INSERT INTO t SELECT g, md5(g::text) FROM generate_series(0, 200000) g")
    replicas = [node["dsn"] for node in cluster.members("replica")]
    answers = asyncio.run(load(replicas if args.control else [cluster.status()["gateway"]["replicas_dsn"]]))
    status, ended = cluster.status(), cluster.logged("the node is silent")
lost = answers["08007"] + answers["connection lost"]
verdict(lost, f"{dict(answers)}; the gateway ended {len(ended)} links as silent; the cluster is {status['health']}, in epoch {status['epoch']}")
