"""The clients of `rivals.py`: callers, whose statements are grouped, and ordinary transactions that want the same rows."""
import hashlib
import random
import time
import uuid
from collections import Counter
from collections.abc import Callable
from dataclasses import dataclass, field
from typing import Any

import psycopg
from psycopg import pq

FEE_ACCOUNTS = 4
# A lost race, a missing parent or a lock that could not be had. Any other error is a finding.
RACES = {"40001", "40P01", "23503", "55P03"}
FAULTS = {"lost", "25006", "57P01", "57P03", "08006", "08007", "40003"}


@dataclass(frozen=True)
class Plan:
    dsn: str
    end: float
    seed: int
    accounts: int
    old_payments: int
    ways: list[str]
    depth: int
    has_faults: bool


@dataclass
class Record:
    """What one client was told."""

    paid: list[tuple[str, int]] = field(default_factory=list)
    repeated: list[str] = field(default_factory=list)
    counts: Counter[str] = field(default_factory=Counter)
    findings: list[str] = field(default_factory=list)


def key_of(number: int) -> str:
    """The key that SQL makes with `md5(number::text)::uuid`."""
    return str(uuid.UUID(hashlib.md5(str(number).encode()).hexdigest()))


class Client:
    """Clients 2n and 2n + 1 pay the same keys, at about the same time."""

    def __init__(self, plan: Plan, number: int) -> None:
        self.plan, self.number, self.record = plan, number, Record()
        self.random = random.Random(plan.seed * 1000 + number)
        self.attempts = number << 32
        self.last_key = 0

    def run(self, role: str) -> Record:
        step: Callable[[], None] = getattr(self, role)
        while time.time() < self.plan.end:
            try:
                with psycopg.connect(self.plan.dsn, autocommit=True, connect_timeout=5) as self.link:
                    self.prepared: set[str] = set()
                    self.link.execute("SET ledgerline.group_calls = always")
                    while time.time() < self.plan.end:
                        self.try_step(role, step)
            except psycopg.Error as error:
                self.note_error(role, error.sqlstate or "lost", str(error))
                time.sleep(0.1)
        return self.record

    def try_step(self, role: str, step: Callable[[], None]) -> None:
        try:
            step()
            self.record.counts[role] += 1
        except psycopg.Error as error:
            if error.sqlstate not in RACES:
                raise
            self.note_error(role, error.sqlstate, str(error))
            self.link.rollback()

    def note_error(self, role: str, state: str, message: str) -> None:
        self.record.counts[f"{role} {state}"] += 1
        if state not in RACES and not (self.plan.has_faults and state in FAULTS):
            self.record.findings.append(f"{role}: {state} {message}")

    def rows(self, sql: str, *params: object) -> list[tuple[Any, ...]]:
        cursor = self.link.execute(sql, params or None)
        return cursor.fetchall() if cursor.description else []

    def pipeline(self, sql: str, calls: list[tuple[object, ...]]) -> list[bytes | None]:
        """Sends each call as a transaction of its own, and gives its one value, or `None` after an error."""
        raw, name = self.link.pgconn, hashlib.md5(sql.encode()).hexdigest().encode()
        if sql not in self.prepared:
            if raw.prepare(name, sql.encode()).status != pq.ExecStatus.COMMAND_OK:
                raise psycopg.OperationalError(raw.error_message.decode())
            self.prepared.add(sql)
        raw.enter_pipeline_mode()
        for call in calls:
            raw.send_query_prepared(name, [None if value is None else str(value).encode() for value in call])
            raw.pipeline_sync()
        answers: list[bytes | None] = []
        for _ in calls:
            result, _, sync = raw.get_result(), raw.get_result(), raw.get_result()
            if result is None or sync is None or sync.status != pq.ExecStatus.PIPELINE_SYNC:
                raise psycopg.OperationalError("the connection was lost")
            if result.status == pq.ExecStatus.TUPLES_OK:
                answers.append(result.get_value(0, 0))
                continue
            state = (result.error_field(pq.DiagnosticField.SQLSTATE) or b"lost").decode()
            if state in FAULTS:
                raise psycopg.OperationalError(result.error_message.decode())
            self.note_error("call", state, result.error_message.decode())
            answers.append(None)
        raw.exit_pipeline_mode()
        return answers

    def attempt(self) -> int:
        self.attempts += 1
        return self.attempts

    def account(self) -> int:
        return self.random.randrange(FEE_ACCOUNTS, self.plan.accounts)

    def span(self) -> tuple[int, int]:
        """Enough rows that a statement locks them as a run."""
        first = self.account()
        return first, first + self.random.choice([3, 40, 400, 1500])

    def payment(self) -> tuple[str, int, int, int, int]:
        self.last_key = max(self.last_key + 1, int(time.time() * 100) * 1000)
        is_old = self.plan.old_payments and self.random.random() < 0.1
        number = self.random.randrange(self.plan.old_payments) if is_old else self.last_key * 100 + self.number // 2
        low, high = sorted(self.random.sample(range(FEE_ACCOUNTS, self.plan.accounts), 2))
        return key_of(number), low, high, self.random.randrange(FEE_ACCOUNTS), self.attempt()

    def note_payment(self, payment: tuple[Any, ...], is_new: bool) -> None:
        if is_new:
            self.record.paid.append((payment[0], payment[4]))
        else:
            self.record.repeated.append(payment[0])

    def batch(self) -> range:
        return range(self.random.randint(1, self.plan.depth))

    def begin(self) -> None:
        level = self.random.choice(["READ COMMITTED", "READ COMMITTED", "REPEATABLE READ", "SERIALIZABLE"])
        self.rows(f"SET TRANSACTION ISOLATION LEVEL {level}")

    def pay(self) -> None:
        payments = [self.payment() for _ in self.batch()]
        way = self.random.choice(self.plan.ways)
        for payment, answer in zip(payments, self.pipeline(f"SELECT pay_{way}($1, $2, $3, $4, $5)", list(payments)), strict=True):
            if answer is not None:
                self.note_payment(payment, answer == b"t")

    def bear(self) -> None:
        calls: list[tuple[object, ...]] = [(self.attempt(), *self.random.sample([self.account(), None], 2)) for _ in self.batch()]
        self.pipeline("INSERT INTO children VALUES ($1, $2, $3) RETURNING id", calls)

    def count(self) -> None:
        self.pipeline("SELECT count_one($1, $2)", [(self.account(), self.attempt()) for _ in self.batch()])

    def pay_in_transaction(self) -> None:
        payment = self.payment()
        with self.link.transaction():
            self.begin()
            [(is_new,)] = self.rows(f"SELECT pay_{self.random.choice(self.plan.ways)}(%s::uuid, %s, %s, %s, %s)", *payment)
        self.note_payment(payment, is_new)
        time.sleep(0.005)

    def write_back(self) -> None:
        """Writes what it has read under its lock, which would undo a commit that it had missed."""
        account = self.account()
        with self.link.transaction():
            self.begin()
            mode = self.random.choice(["UPDATE", "NO KEY UPDATE", "UPDATE NOWAIT"])
            [(balance, n)] = self.rows(f"SELECT balance, n FROM accounts WHERE id = %s FOR {mode}", account)
            self.rows("UPDATE accounts SET balance = %s, n = %s WHERE id = %s", balance, n, account)

    def touch(self) -> None:
        with self.link.transaction():
            change = self.random.choice(["touched = touched + 1", "note = md5(random()::text)"])
            self.rows(f"UPDATE accounts SET {change} WHERE id BETWEEN %s AND %s", *self.span())
        time.sleep(0.05)

    def hold(self) -> None:
        mode = self.random.choice(["SHARE", "UPDATE", "NO KEY UPDATE", "UPDATE SKIP LOCKED"])
        with self.link.transaction():
            locked = self.rows(f"SELECT id, n FROM accounts WHERE id BETWEEN %s AND %s ORDER BY id FOR {mode}", *self.span())
            later = self.rows("SELECT id, n FROM accounts WHERE id = ANY (%s) ORDER BY id", [row[0] for row in locked])
        if locked != later:
            self.record.findings.append(f"rows changed under FOR {mode}: {sorted(set(locked) ^ set(later))[:4]}")
        time.sleep(0.05)

    def bereave(self) -> None:
        """Deletes parents, and looks for orphans before it brings them back. Only one client may do this."""
        span = self.span()
        with self.link.transaction():
            self.rows("DELETE FROM parents WHERE id BETWEEN %s AND %s", *span)
        if orphans := self.rows("SELECT * FROM children WHERE parent BETWEEN %s AND %s OR code BETWEEN %s AND %s", *span, *span):
            self.record.findings.append(f"orphans: {orphans[:4]}")
        self.rows("INSERT INTO parents SELECT i, i FROM generate_series(%s::int, %s::int) i ON CONFLICT DO NOTHING", *span)
        time.sleep(0.02)

    def sweep(self) -> None:
        with self.link.transaction():
            self.begin()
            gone = self.rows("DELETE FROM counters WHERE id BETWEEN %s AND %s RETURNING n", *self.span())
            self.rows("INSERT INTO swept VALUES (%s, %s)", self.attempt(), sum(n for (n,) in gone))
        time.sleep(0.05)

    def share_key(self) -> None:
        counter = self.account()
        with self.link.transaction():
            locked = self.rows("SELECT id FROM counters WHERE id = %s FOR KEY SHARE", counter)
            if locked and not self.rows("SELECT id FROM counters WHERE id = %s", counter):
                self.record.findings.append(f"counter {counter} was deleted under FOR KEY SHARE")

    def draw(self) -> None:
        self.rows("BEGIN; INSERT INTO numbers VALUES (nextval('entry_ids'), gen_random_uuid()); COMMIT")
        time.sleep(0.05)

    def fence(self) -> None:
        lock = f"SELECT id, n FROM accounts WHERE id = {self.random.randrange(self.plan.accounts)} FOR NO KEY UPDATE"
        self.rows(f"BEGIN; {lock}; INSERT INTO fences SELECT nextval('entry_ids'), * FROM ({lock}) a; COMMIT")

    def alter(self) -> None:
        """The last index of each kind stays, and is compared with its table at the end."""
        self.rows(self.random.choice([
            "DROP INDEX IF EXISTS by_balance",
            "CREATE INDEX IF NOT EXISTS by_balance ON accounts (balance)",
            "CREATE INDEX CONCURRENTLY IF NOT EXISTS by_balance ON accounts (balance)",
            "CREATE INDEX CONCURRENTLY IF NOT EXISTS by_account ON entries (account)",
            "ALTER TABLE accounts ADD COLUMN IF NOT EXISTS spare int DEFAULT 7",
            "ALTER TABLE accounts DROP COLUMN IF EXISTS spare",
            "ALTER SEQUENCE entry_ids INCREMENT 3",
            "ALTER SEQUENCE entry_ids INCREMENT 1",
            "GRANT SELECT ON entries TO PUBLIC",
            "REVOKE SELECT ON entries FROM PUBLIC",
        ]))
        time.sleep(0.7)

    def audit(self) -> None:
        [(total,)] = self.rows("SELECT sum(balance) FROM accounts")
        if total != 0:
            self.record.findings.append(f"a snapshot's balances sum to {total}")
        time.sleep(0.1)
