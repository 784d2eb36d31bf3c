"""Pipelines prepared calls of a routine that is simple enough to be grouped, with look-ups among them."""

from time import monotonic as now

import psycopg

from events import Event
from workload.schema import ACCOUNTS
from workload.transfers import ARGUMENTS, Transfers

STATEMENTS = {
    b"pay": b"SELECT pay_simply($1, $2, $3, $4, $5)",
    b"look": b"SELECT version, last FROM accounts WHERE id = $1",
}


class Bursts(Transfers):
    pause = 0.015

    def connected(self) -> None:
        for name, sql in STATEMENTS.items():
            if self.link.pgconn.prepare(name, sql).status != psycopg.pq.ExecStatus.COMMAND_OK:
                self.link.close()
                return

    def step(self) -> None:
        pg, batch = self.link.pgconn, [self.draw_call() for _ in range(self.r.choice([1, 4, 16]))]
        try:
            pg.enter_pipeline_mode()
            for e in batch:
                name, keys = (b"look", ("account",)) if "account" in e else (b"pay", ARGUMENTS[:-1])
                pg.send_query_prepared(name, [str(e[key]).encode() for key in keys])
                pg.pipeline_sync()
            for e in batch:
                self.read_reply(e)
            pg.exit_pipeline_mode()
        except psycopg.Error:
            self.link.close()
        if any(e.get("code") == "25006" for e in batch):
            self.link.close()
        for e in batch:
            self.put("look" if "account" in e else "transfer", **e)

    def draw_call(self) -> Event:
        if self.r.random() < 0.2:
            return dict(account=self.r.randrange(ACCOUNTS), node=self.node, start=now(), outcome="unknown")
        return self.draw("burst") | dict(tell=False, sent=now(), outcome="unknown")

    def read_reply(self, e: Event) -> None:
        """An error that ends the session is the answer to the first request that had none, and says whether that may have committed."""
        pg = self.link.pgconn
        while (result := pg.get_result()) is None or result.status != psycopg.pq.ExecStatus.PIPELINE_SYNC:
            if result is not None and result.status == psycopg.pq.ExecStatus.FATAL_ERROR:
                code = (result.error_field(ord("C")) or b"lost").decode()
                outcome = "unknown" if code in ("lost", "08007") else "failed"
                e.update(code=code, outcome=outcome, end=now(), error=(result.error_field(ord("M")) or b"").decode())
                if result.error_field(ord("V")) != b"ERROR":
                    raise psycopg.OperationalError("lost")
            elif result is not None and result.ntuples:
                cells = b",".join(result.get_value(0, column) or b"" for column in range(result.nfields))
                e["got"] = [int(n) for n in cells.strip(b"{}").split(b",")]
            elif pg.status != 0:
                raise psycopg.OperationalError("lost")
        if "code" not in e:
            e.update(end=now(), outcome="ok")


class Lookups(Bursts):
    """Only looks up, so it can stay with a replica."""

    def draw_call(self) -> Event:
        return dict(account=self.r.randrange(ACCOUNTS), node=self.node, start=now(), outcome="unknown")
