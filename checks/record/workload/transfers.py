"""Moves money in eleven ways. Each transfer raises both accounts' versions, increments a bounded pot, and draws from a sequence."""

from time import monotonic as now

import psycopg

from events import Event
from workload.client import Client
from workload.schema import ACCOUNTS

ARGUMENTS = "id", "src", "dst", "amount", "fee", "tell"


def arguments(e: Event) -> str:
    return ", ".join(str(e[k]) for k in ARGUMENTS)


class Transfers(Client):
    STYLES = "committed repeatable serializable locked early savepoint function procedure script pipeline abandon".split()

    def draw(self, style: str) -> Event:
        a, b = sorted(self.r.sample(range(ACCOUNTS), 2))
        return dict(
            id=self.new_id(), style=style, src=a, dst=b, amount=self.r.randint(-90, 90), fee=self.r.randint(-9, 9), tell=self.r.random() < 0.3, start=now()
        )

    def step(self) -> None:
        style = self.r.choice(self.STYLES)
        if style == "pipeline":
            return self.pipeline()
        if style == "abandon" and self.r.random() < 0.8:
            return
        e = self.draw(style)
        try:
            if style in ("function", "procedure", "script"):
                self.in_one_request(e, style)
            else:
                self.by_statements(e, style)
        except psycopg.Error as error:
            self.failed(e, error)
        self.put("transfer", **e)
        if e["outcome"] == "unknown" and "xid" not in e and self.r.random() < 0.5:
            self.retry(e)

    def in_one_request(self, e: Event, style: str) -> None:
        text = arguments(e)
        e["sent"] = now()
        if style == "function":
            e["got"] = self.query("SELECT pay(%s::bigint, %s::int, %s::int, %s::int, %s::int, %s)", [e[k] for k in ARGUMENTS])[0][0]
        else:
            self.query(
                f"CALL pay_call({text})"
                if style == "procedure"
                else f"BEGIN; SET LOCAL statement_timeout = {self.r.choice([0, 1, 2, 5])}; SELECT pay({text}); COMMIT"
            )
        e["outcome"] = "ok"

    def by_statements(self, e: Event, style: str) -> None:
        t, a, b, x, f, tell = (e[k] for k in ARGUMENTS)
        self.query("BEGIN ISOLATION LEVEL " + {"repeatable": "REPEATABLE READ", "serializable": "SERIALIZABLE"}.get(style, "READ COMMITTED"))
        if style == "early":
            self.query("SET LOCAL ledgerline.early_results = on")
        if style == "savepoint":
            self.query(f"SAVEPOINT s; SELECT pay({-t}, {a}, {b}, {x}, {f}, true)")
        if style == "abandon" or self.r.random() < 0.5:
            e["xid"] = int(self.query("SELECT pg_current_xact_id()::text")[0][0])
            self.run.xids[self.r.randrange(len(self.run.xids))] = e["xid"]
        if style == "savepoint":
            self.query("ROLLBACK TO s")
        got = []
        for account, change in (a, -x), (b, x):
            if style in ("repeatable", "serializable", "locked", "early"):
                version, balance, last = self.query(
                    "SELECT version, balance, last FROM accounts WHERE id = %s" + " FOR UPDATE" * (style in ("locked", "early")), [account]
                )[0]
                e.setdefault("saw", []).append([account, version, last])
                self.query("UPDATE accounts SET version = %s, balance = %s, last = %s WHERE id = %s", [version + 1, balance + change, t, account])
                got += [version + 1, balance + change]
            else:
                got += self.query(
                    "UPDATE accounts SET version = version + 1, balance = balance + %s, last = %s WHERE id = %s RETURNING version, balance",
                    [change, t, account],
                )[0]
        self.query("UPDATE pots SET level = level + %s, n = n + 1 WHERE id = %s", [f, a % 2])
        e["got"] = got + [self.query("INSERT INTO ledger VALUES (%s, %s, %s, %s, %s, %s, %s) RETURNING ticket", [t, a, b, x, got[0], got[2], f])[0][0]]
        if tell:
            self.query(f"NOTIFY paid, '{t}'")
        if style == "abandon":
            e["sent"], e["outcome"] = now(), "unknown"
            self.link.pgconn.send_query(b"COMMIT")
            self.link.close()
        elif self.r.random() < 0.05:
            self.query("ROLLBACK")
            e["outcome"] = "failed"
        else:
            self.commit(e)

    def retry(self, e: Event) -> None:
        """Sends a transfer of unknown outcome again, under the same key."""
        again: Event = {k: e[k] for k in ARGUMENTS} | dict(style="retry", start=now())
        self.link.close()
        try:
            self.connect(None)
        except psycopg.Error:
            return
        try:
            again["sent"] = now()
            again["got"], again["outcome"] = self.query(f"SELECT pay({arguments(e)})")[0][0], "ok"
        except psycopg.Error as error:
            self.failed(again, error)
        self.put("transfer", **again)

    def pipeline(self) -> None:
        """Up to twelve transactions, implicit or explicit, all sent before any reply is read."""
        pg, batch = self.link.pgconn, [self.draw("pipeline") for _ in range(self.r.randint(2, 12))]
        for e in batch:
            call = f"SELECT pay({arguments(e)})"
            e.update(
                sent=now(),
                outcome="unknown",
                script=self.r.choice([[[call]], [["BEGIN"], [call], ["COMMIT"]], [["BEGIN ISOLATION LEVEL REPEATABLE READ", call], ["COMMIT"]]]),
            )
        try:
            pg.enter_pipeline_mode()
            for e in batch:
                for request in e["script"]:
                    for sql in request:
                        pg.send_query_params(sql.encode(), None)
                    pg.pipeline_sync()
            for e in batch:
                self.read_replies(e)
            pg.exit_pipeline_mode()
            if pg.transaction_status != 0 or any(e.get("code") == "25006" for e in batch):
                self.link.close()
        except psycopg.Error:
            self.link.close()
        for e in batch:
            self.put("transfer", **e | {"script": len(e["script"])})

    def read_replies(self, e: Event) -> None:
        pg = self.link.pgconn
        tag = None
        for _ in e["script"]:
            while (result := pg.get_result()) is None or result.status != psycopg.pq.ExecStatus.PIPELINE_SYNC:
                if pg.status != 0:
                    raise psycopg.OperationalError("lost")
                if result is not None and result.status == psycopg.pq.ExecStatus.FATAL_ERROR:
                    if result.error_field(ord("V")) != b"ERROR":
                        raise psycopg.OperationalError("lost")
                    e.setdefault("code", (result.error_field(ord("C")) or b"").decode())
                elif result is not None:
                    tag = result.command_status
                    if result.ntuples:
                        e["got"] = [int(n) for n in (result.get_value(0, 0) or b"").strip(b"{}").split(b",")]
        e.update(end=now(), outcome="failed" if "code" in e or tag == b"ROLLBACK" else "ok")


class SteadyTransfers(Transfers):
    """Its transactions are short, and it neither abandons them nor gives them a timeout."""

    STYLES = [style for style in Transfers.STYLES if style not in ("abandon", "script")]
