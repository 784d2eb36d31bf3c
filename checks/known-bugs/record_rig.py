"""The networked cluster of scripts/cluster_rig, in namespaces of its own (needs root), and a crowd of clients that pay."""
import select
import shutil
import tempfile
import threading
import time
from pathlib import Path
from typing import Self

import psycopg
from psycopg.pq.abc import PGconn, PGresult

from cluster_rig import Networked, enter_own_namespaces, shell
from rig import Option, args

now = time.monotonic


class Net(Networked):
    def __init__(self, **settings: Option) -> None:
        enter_own_namespaces()
        settings = dict(replicas=2, storage_nodes=9, groups=12, cache_mb=128, journal_mb=64, storage_cache_mb=32, threads=2) | settings
        super().__init__(args.binary, Path(tempfile.mkdtemp(prefix="case-")), {f"--{k}": v for k, v in settings.items()}, lambda *_: now())

    def __enter__(self) -> Self:
        try:
            self.up(60)
        except BaseException:
            self.__exit__()
            raise
        hosts = ",".join(self.nodes[name]["ip"] for name in self.names("replica"))
        password = (self.dir / "secrets/password").read_text().strip()
        self.dsn = f"host={hosts} dbname=ledgerline user=ledgerline password={password} target_session_attrs=read-write connect_timeout=2"
        return self

    def __exit__(self, *_: object) -> None:
        self.down()
        shutil.rmtree(self.root, ignore_errors=True)

    def narrow(self, name: str, rate: str) -> None:
        shell(*self.inside(name), *f"tc qdisc replace dev eth0 root tbf rate {rate} burst 64kb latency 200ms".split())

    def terms(self) -> int:
        return len(self.logged("is the writer of epoch"))


class Crowd:
    """Each client sends `depth` inserts of one small row, each a transaction of its own, and waits for them all."""

    def __init__(self, dsn: str, clients: int, depth: int, width: int) -> None:
        self.acks: list[tuple[float, int]] = []
        self.stop = threading.Event()
        with psycopg.connect(dsn, autocommit=True) as link:
            link.execute("CREATE TABLE paid (id bigserial PRIMARY KEY, memo text)")
        for _ in range(clients):
            threading.Thread(target=self.pay, args=[dsn, depth, width], daemon=True).start()

    def pay(self, dsn: str, depth: int, width: int) -> None:
        insert = f"INSERT INTO paid (memo) SELECT string_agg(md5(random()::text), '') FROM generate_series(1, {width // 32})"
        while not self.stop.is_set():
            try:
                with psycopg.connect(dsn, autocommit=True) as link:
                    wire = link.pgconn
                    wire.prepare(b"pay", insert.encode())
                    wire.enter_pipeline_mode()
                    while not self.stop.wait(0.1):
                        for _ in range(depth):
                            wire.send_query_prepared(b"pay", [])
                            wire.pipeline_sync()
                        statuses = [result and result.status for result in (self.result(wire) for _ in range(3 * depth))]
                        self.acks.append((now(), statuses.count(psycopg.pq.ExecStatus.COMMAND_OK)))
                        if self.acks[-1][1] < depth:
                            break
            except psycopg.Error:
                time.sleep(0.1)

    @staticmethod
    def result(wire: PGconn) -> PGresult | None:
        wire.flush()
        while wire.is_busy():
            select.select([wire.socket], [], [], 0.1)
            wire.flush()
            wire.consume_input()
        return wire.get_result()

    def rate(self, since: float) -> float:
        return sum(count for at, count in self.acks if at > since) / (now() - since)
