"""Kinds of request that once broke a promise, each sent through kills, pauses and switchovers. They run as bulk jobs."""
import os
import select
import time
from hashlib import md5
from time import monotonic as now

from psycopg import pq

from bulk import BODY, TAG, TIMEOUT, Churn, Job
from checks import RETRYABLE
from clients import SNAPSHOT, UNKNOWN, Refused

ACCOUNTS, OPENING = 8, 10**6


class Transfers(Job):
    """Each transfer is two rows of the job's own table. It must be whole or absent, and as its reply said."""

    def create(self):
        self.sent, self.confirmed, self.refused = 0, set(), set()  # any other transfer's outcome is unknown
        self.sql(f"CREATE TABLE {self.name} (transfer bigint, account int, amount bigint, PRIMARY KEY (transfer, account))")

    def finish(self):
        legs = dict(self.sql(f"SELECT transfer, count(*) FROM {self.name} GROUP BY 1"))
        for rule, what, found in [("torn", "half applied", {transfer for transfer, count in legs.items() if count != 2}),
                                  ("lost", "confirmed, but absent", self.confirmed - legs.keys()),
                                  ("failed-landed", "refused or rolled back, but present", self.refused & legs.keys())]:
            if found:
                self.log(rule, f"{len(found)} of {self.sent} transfers are {what}, such as {min(found)}")
        self.expect("vacuous", "whether ten transfers were confirmed", len(self.confirmed) >= 10, True)


class Pipeline(Transfers):
    """Sends BEGIN, a debit, a credit and COMMIT or ROLLBACK as four requests, and keeps 400 transfers unanswered."""
    shed = 0

    def send(self):
        self.sent += 1
        for sql in ("BEGIN", f"INSERT INTO {self.name} VALUES ({self.sent}, 0, -100)",
                    f"INSERT INTO {self.name} SELECT {self.sent}, 1, 100 FROM pg_sleep(0.003)",  # as on a busy server
                    "COMMIT" if self.sent % 5 else "ROLLBACK"):
            self.sql.pg.send_query_params(sql.encode(), None)
            self.sql.pg.pipeline_sync()

    def reply(self):
        """The tag or the SQLSTATE of the next request."""
        pg, end, reply = self.sql.pg, now() + TIMEOUT, None
        while True:
            while pg.is_busy():
                if now() > end:
                    raise TimeoutError("no answer")
                select.select([pg.socket], [pg.socket] if pg.flush() else [], [], 0.1)
                pg.consume_input()
            if pg.status != pq.ConnStatus.OK:
                raise Refused("08006 the connection ended")
            if (result := pg.get_result()) is None:
                continue
            if result.status == pq.ExecStatus.PIPELINE_SYNC:
                return reply
            reply = (result.error_field(pq.DiagnosticField.SQLSTATE) or result.command_status or b"08006").decode()

    def step(self):
        answered, end = self.sent, now() + 5
        self.sql.pg.nonblocking = 1
        self.sql.pg.enter_pipeline_mode()
        while now() < end or answered < self.sent:
            while now() < end and self.sent - answered < 400:
                self.send()
            replies, answered = [self.reply() for _ in range(4)], answered + 1
            self.shed += "53000" in replies
            if not all(reply.startswith(("BEGIN", "INSERT 0 1", "COMMIT", "ROLLBACK", "25P02", *RETRYABLE)) for reply in replies):
                self.log("bad-error", f"transfer {answered} was answered {replies}")
            if replies[-1] == "COMMIT":
                self.confirmed.add(answered)
            elif answered % 5 == 0 or not replies[-1].startswith(UNKNOWN):
                self.refused.add(answered)
        self.sql = None  # it is in pipeline mode, and may be in a failed block

    def finish(self):
        super().finish()
        self.expect("vacuous", "whether overload refused a request", self.shed > 0, True)


class Documents(Churn):
    """Stores one value of 2 to 4 MB, and writes one row two or three times, in each transaction."""

    def create(self):
        super().create()
        self.sql(f"CREATE TABLE {self.name}_files (id int PRIMARY KEY, digest text, body text)")

    def length(self):
        return 2 * self.random.randrange(1 << 20, 2 << 20)

    def change(self, rows, gen):
        text, key = os.urandom(self.length() // 2).hex(), self.random.randrange(self.bulk.rows)
        self.verify_files()
        self.sql(f"INSERT INTO {self.name}_files VALUES ({gen % 2}, '{md5(text.encode()).hexdigest()}', '{text}')"
                 " ON CONFLICT (id) DO UPDATE SET digest = excluded.digest, body = excluded.body")
        for version in range(3 * gen, 3 * gen + self.random.randint(2, 3)):
            if key not in rows:
                self.sql(self.upsert(range(key, key + 1), version))
                rows[key] = version
            elif self.random.random() < 0.7:
                self.sql(f"UPDATE {self.name} SET gen = {version}, tag = {TAG}, body = {BODY} WHERE id = {key}".format(gen=version))
                rows[key] = version
            else:
                self.sql(f"DELETE FROM {self.name} WHERE id = {key}")
                del rows[key]
            self.expect("bulk-torn", f"the row count of a write of {key}", int(self.sql.tag.split()[-1]), 1)

    def verify_files(self):
        damaged = self.sql(f"SELECT id FROM {self.name}_files WHERE md5(body) IS DISTINCT FROM digest")
        self.expect("bulk-torn", "the list of damaged files", damaged, [])

    def finish(self):
        super().finish()
        self.verify_files()
        self.expect("vacuous", "whether ten transactions committed", self.done >= 10, True)


class Payer(Transfers):
    """Pays through a routine that reads each account into a row variable, and writes its balance back."""

    def create(self):
        super().create()
        self.sql(f"""CREATE FUNCTION {self.name}_pay(number bigint, low int, high int, cents bigint) RETURNS void LANGUAGE plpgsql AS $$
            DECLARE a account%ROWTYPE; b account%ROWTYPE;
            BEGIN
                SELECT * INTO a FROM account WHERE id = low FOR UPDATE;
                SELECT * INTO b FROM account WHERE id = high FOR UPDATE;
                UPDATE account SET balance = a.balance - cents WHERE id = low;
                UPDATE account SET balance = b.balance + cents WHERE id = high;
                INSERT INTO {self.name} VALUES (number, low, -cents), (number, high, cents);
            END $$""")

    def step(self):
        self.sent += 1
        low, high = sorted(self.random.sample(range(ACCOUNTS), 2))
        try:
            self.sql(f"SELECT {self.name}_pay({self.sent}, {low}, {high}, {self.random.randint(-99, 99)})")
        except Refused as error:
            if not str(error).startswith(UNKNOWN):
                self.refused.add(self.sent)
            raise
        self.confirmed.add(self.sent)


class Migrations(Job):
    """Moves and retypes the columns of `account`, keeping their values. Each balance must be what the payers' entries say."""
    migrated = 0

    def create(self):
        self.sql("CREATE TABLE account (id int PRIMARY KEY, legacy bigint, balance bigint, overdraft bigint)")
        self.sql(f"INSERT INTO account SELECT id, 7, {OPENING}, 50 FROM generate_series(0, {ACCOUNTS - 1}) id")

    def step(self):
        column, kind = self.random.choice(["legacy", "balance", "overdraft"]), self.random.choice(["int", "bigint", "numeric"])
        self.sql("BEGIN")
        if self.random.random() < 0.7:
            self.sql(f"ALTER TABLE account ADD fresh {kind}; UPDATE account SET fresh = {column};"
                     f" ALTER TABLE account DROP {column}; ALTER TABLE account RENAME fresh TO {column}")
        else:
            self.sql(f"ALTER TABLE account ALTER {column} TYPE {kind}")
        time.sleep(0.2)  # so that calls queue behind it
        self.sql("COMMIT")
        self.migrated += 1
        self.verify_balances()

    def verify_balances(self):
        entries = " UNION ALL ".join(f"SELECT account, amount FROM {name}" for name in PAYERS)
        self.sql(SNAPSHOT)
        paid = dict(self.sql(f"SELECT account, sum(amount) FROM ({entries}) entries GROUP BY 1"))
        self.expect("torn", "the table of accounts", self.sql("SELECT id, legacy, balance, overdraft FROM account ORDER BY id"),
                    [[account, 7, OPENING + paid.get(account, 0), 50] for account in range(ACCOUNTS)])
        self.sql("COMMIT")

    def finish(self):
        self.verify_balances()
        self.expect("vacuous", "whether ten migrations committed", self.migrated >= 10, True)


def under_faults(jobs, think):
    def steps(run, cluster):
        run.add_bulk(3000, think=think, keep=2, more=jobs)
        for fault in run.random.sample(["kill", "kill storage too", "pause", "switchover"] * 2, 8):
            time.sleep(run.random.uniform(3, 6))
            if fault == "switchover":
                run.note(fault)
                cluster.call(fault, wait=run.deadline)
            elif fault == "pause":
                run.await_writes(cluster.pause(cluster.writer()))
            else:
                run.await_writes(cluster.kill(cluster.writer(), *run.storage()[:0 if fault == "kill" else 2]))
            run.recover()
    return steps


PAYERS = {f"payer{number}": Payer for number in range(4)}

SCENARIOS = {
    "pipelined-overload": (under_faults({f"pipeline{number}": Pipeline for number in range(8)}, think=0.1), 6, "--threads=4"),
    "large-values": (under_faults({"documents": Documents}, think=0.5), 6, "--cache-mb=32"),
    "routines-migrating": (under_faults({"migrations": Migrations, **PAYERS}, think=0.05), 6),
}
