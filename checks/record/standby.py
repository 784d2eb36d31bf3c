"""A standby region beside the recorded cluster, which follows that one's archive."""

import itertools
from concurrent.futures import ThreadPoolExecutor

import psycopg

from events import Event
from neighbour import SHAPE, Neighbour
from workload.client import failure
from workload.databases import execute

PORT = 21200
NODES = {"standby-1": "db-1", "standby-2": "db-2"}


class Standby(Neighbour):
    def follow(self, archive: str) -> dict[str, str]:
        """Returns how to reach each of its database nodes, once they have what the archive had."""
        done = self.tool("restore", "--from", archive, "--follow", f"--port={PORT}", f"--archive={self.archive}", *SHAPE)
        assert done.returncode == 0, done.stderr
        dsns = self.database_dsns()
        self.dsns = {name: dsns[own] for name, own in NODES.items()}
        return self.dsns

    def promote(self, writer: str, nodes: list[str]) -> str:
        """Makes a planned move while a client writes to the source, then tries a write on each of its nodes. Returns how to reach the new writer."""
        numbers = itertools.count()

        def write(dsn: str, is_after: bool) -> None:
            e: Event = dict(id=next(numbers), is_after=is_after, outcome="failed")
            try:
                with psycopg.connect(dsn, autocommit=True) as link:
                    e["outcome"] = "unknown"
                    link.execute(f"INSERT INTO moving VALUES ({e['id']})")
                    e["outcome"] = "ok"
            except psycopg.Error as error:
                e |= failure(error) | ({} if error.sqlstate in (None, "08007") else {"outcome": "failed"})
            self.log.put("move-write", **e)

        execute(writer, "CREATE TABLE moving (id int PRIMARY KEY)")
        with ThreadPoolExecutor() as pool:
            write(writer, False)
            promotion = pool.submit(self.tool, "promote", "--planned", "--wait", "90")
            while not promotion.done():
                write(writer, False)
        self.record(promotion.result())
        for dsn in nodes:
            write(dsn, True)
        return self.status()["dsn"]
