"""One random statement of an owner's, done both to the database and to the model."""

from collections.abc import Callable, Iterable
from typing import TYPE_CHECKING, NamedTuple

import psycopg

from workload.schema import COLS, HASH, OWNERS, SHARED, Rows, row_hash

if TYPE_CHECKING:
    from workload.owner import Owner


class Row(NamedTuple):
    u: int
    v: int
    c: int
    pad: str
    hash: int


Table = dict[int, Row]  # by k
KINDS = "insert insert insert copy copy upsert merge update update unique increment repad rekey delete delete move select caught duplicate ddl".split()


def sums(rows: Table) -> list[int]:
    """What SUMS must give."""
    return [len(rows), sum(row.hash for row in rows.values()), sum(rows)]


def array(keys: Iterable[int]) -> str:
    return "'{" + ",".join(map(str, keys)) + "}'::bigint[]"


class Change:
    """Each of KINDS is a method. `where` finds the keys in `have`, and `lack` are those of `keys` that are absent."""

    def __init__(self, owner: "Owner", table: str) -> None:
        self.owner, self.r, self.t, self.rows = owner, owner.r, table, owner.work[table]
        self.kind = self.r.choice(KINDS)
        self.key_is_unique = table not in ("heap", "parts")
        r, most = self.r, owner.run.keys
        span = min(most, r.choice([100, 400, most])) if owner.big and r.random() < 0.7 else r.choice([1, 1, 3, 20])
        self.draw_keys(span)
        word, times = f"{r.getrandbits(16):04x}", r.choice([0, 2, 10, 40, 100] + [500, 1100, 3000, 20000] * (span <= 3) + [600] * (span <= 100))
        self.pad, self.pad_sql, self.salt = word * times, f"repeat('{word}', {times})", r.randrange(1000)
        self.u_sql = f"(k * 7919 + {self.salt}) % 100003 * 1000000000000 + k * 100000 + {owner.serial % 100000}"

    def draw_keys(self, span: int) -> None:
        r, o, most = self.r, self.owner.o, self.owner.run.keys
        low = r.randrange(max(1, most - span)) * OWNERS
        self.keys = list(range(low + o, low + span * OWNERS, OWNERS))
        self.where = f"o = {o} AND k BETWEEN {self.keys[0]} AND {self.keys[-1]}"
        if r.random() < 0.35:
            self.keys = [k * OWNERS + o for k in r.sample(range(most), min(span, 300))]
            self.where = f"k = ANY ({array(self.keys)})"
        self.have, self.lack = [k for k in self.keys if k in self.rows], [k for k in self.keys if k not in self.rows]
        if self.kind in ("update", "delete", "select", "increment", "repad") and r.random() < 0.25:
            a = r.randrange(1000)
            b = a + span * 1000 // most
            self.where, self.have = f"o = {o} AND v BETWEEN {a} AND {b}", [k for k, row in self.rows.items() if a <= row.v <= b]

    def make(self) -> None:
        getattr(self, self.kind)()

    def new_u(self, k: int) -> int:
        return (k * 7919 + self.salt) % 100003 * 10**12 + k * 100000 + self.owner.serial % 100000

    def put(self, k: int, u: int, v: int, c: int, pad: str) -> None:
        self.rows[k] = Row(u, v, c, pad, row_hash(k, u, v, c, pad))

    def fresh(self, keys: list[int]) -> None:
        """Puts in the model the rows that `source` selects."""
        for k in keys:
            self.put(k, self.new_u(k), (k * 31 + self.salt) % 1000, 0, self.pad)

    def source(self, keys: list[int]) -> str:
        return (
            f"SELECT k, {self.owner.o} AS o, {self.u_sql} AS u, ((k * 31 + {self.salt}) % 1000)::int AS v, 0 AS c, {self.pad_sql} AS pad "
            f"FROM unnest({array(keys)}) k"
        )

    def revise(self, revised: Callable[[int, Row], Row]) -> None:
        for k in self.have:
            self.put(k, *revised(k, self.rows[k])[:4])

    def hashes(self, keys: list[int]) -> Rows:
        return sorted((k, self.rows[k].hash) for k in keys)

    def write(self, sql: str, keys: list[int], returning: bool = True) -> None:
        if returning and self.r.random() < 0.25:
            self.owner.expect(sql, self.hashes(keys), sorted(self.owner.query(f"{sql} RETURNING k, {HASH}")))
        else:
            self.owner.query(sql)
            self.owner.expect(sql, len(keys), self.owner.rowcount)

    def assign(self, assignment: str, revised: Callable[[int, Row], Row]) -> None:
        self.revise(revised)
        self.write(f"UPDATE {self.t} SET {assignment} WHERE {self.where}", self.have)

    def insert(self) -> None:
        self.fresh(self.lack)
        skips = self.key_is_unique and self.r.random() < 0.3
        self.write(f"INSERT INTO {self.t} ({COLS}) {self.source(self.keys if skips else self.lack)}" + " ON CONFLICT DO NOTHING" * skips, self.lack)

    def copy(self) -> None:
        self.fresh(self.lack)
        self.owner.ops.append(f"COPY {self.t} {len(self.lack)} rows of {len(self.pad)}")
        with self.owner.link.cursor().copy(f"COPY {self.t} ({COLS}) FROM STDIN") as copy:
            copy.write("".join(f"{k}\t{self.owner.o}\t{self.rows[k].u}\t{self.rows[k].v}\t0\t{self.pad}\n" for k in self.lack))

    def upsert(self) -> None:
        if not self.key_is_unique:
            return self.merge()
        self.fresh(self.keys)
        self.write(
            f"INSERT INTO {self.t} ({COLS}) {self.source(self.keys)} ON CONFLICT (k) DO UPDATE SET u = excluded.u, v = excluded.v, c = 0, pad = excluded.pad",
            self.keys,
        )

    def merge(self) -> None:
        self.fresh(self.keys)
        self.write(
            f"MERGE INTO {self.t} t USING ({self.source(self.keys)}) s ON t.k = s.k WHEN MATCHED AND s.k % 3 = 0 THEN DELETE "
            "WHEN MATCHED THEN UPDATE SET u = s.u, v = s.v, c = 0, pad = s.pad "
            f"WHEN NOT MATCHED THEN INSERT ({COLS}) VALUES (s.k, s.o, s.u, s.v, s.c, s.pad)",
            self.keys,
            returning=False,
        )
        for k in self.have:
            if k % 3 == 0:
                del self.rows[k]

    def update(self) -> None:
        self.assign(f"v = (v + {self.salt}) % 1000", lambda _, row: row._replace(v=(row.v + self.salt) % 1000))

    def unique(self) -> None:
        self.assign(f"u = {self.u_sql}", lambda k, row: row._replace(u=self.new_u(k)))

    def increment(self) -> None:
        self.assign(f"c = c + {self.salt}", lambda _, row: row._replace(c=row.c + self.salt))

    def repad(self) -> None:
        self.assign(f"pad = {self.pad_sql}", lambda _, row: row._replace(pad=self.pad))

    def rekey(self) -> None:
        size, shift = self.owner.run.keys * OWNERS, self.salt * OWNERS
        moves = {k: (k + shift) % size for k in self.have if (k + shift) % size not in self.rows}
        for k, to in moves.items():
            self.put(to, *self.rows.pop(k)[:4])
        self.write(f"UPDATE {self.t} SET k = (k + {shift}) % {size} WHERE k = ANY ({array(moves)})", list(moves.values()))

    def delete(self) -> None:
        self.write(f"DELETE FROM {self.t} WHERE {self.where}", self.have)
        for k in self.have:
            del self.rows[k]

    def move(self) -> None:
        self.revise(lambda _, row: row._replace(c=row.c + 1))
        self.write(
            f"WITH gone AS (DELETE FROM {self.t} WHERE {self.where} RETURNING {COLS}) INSERT INTO {self.t} ({COLS}) SELECT k, o, u, v, c + 1, pad FROM gone",
            self.have,
        )

    def caught(self) -> None:
        t, where = self.t, self.where
        self.owner.query(
            f"DO $$ BEGIN BEGIN UPDATE {t} SET c = c + 5 WHERE {where}; DELETE FROM {t} WHERE {where} AND k % 3 = 1; "
            f"INSERT INTO {t} ({COLS}) {self.source(self.lack)}; "
            f"PERFORM 1 / (random() * 0)::int; EXCEPTION WHEN division_by_zero THEN UPDATE {t} SET c = c + 1 WHERE {where}; END; END $$"
        )
        self.revise(lambda _, row: row._replace(c=row.c + 1))

    def duplicate(self) -> None:
        owner, r, t, rows, lack = self.owner, self.r, self.t, self.rows, self.lack
        if not rows or t == "heap":
            return self.select()
        k = r.choice(list(rows))
        clash = f"{lack[0] if lack and t == 'items' and r.random() < 0.6 else k}, {owner.o}, {rows[k][0]}, {rows[k][1]}, 0, ''"
        owner.query("SAVEPOINT d")
        try:
            owner.query(f"INSERT INTO {t} ({COLS}) " + r.choice([f"VALUES ({clash})", f"{self.source(lack[1:])} UNION ALL SELECT {clash}"]))
            owner.expect("duplicate", "23505", "ok")
        except psycopg.errors.UniqueViolation:
            owner.answers += 1
        owner.query("ROLLBACK TO d")

    def ddl(self) -> None:
        t = self.t
        if t in SHARED:
            return self.select()
        sql = self.r.choice(
            [
                f"TRUNCATE {t}",
                f"DROP INDEX IF EXISTS {t}_x; CREATE INDEX {t}_x ON {t} (v)",
                f"DROP INDEX IF EXISTS {t}_x; CREATE UNIQUE INDEX {t}_x ON {t} (u)",
                f"DROP INDEX IF EXISTS {t}_x",
                f"REINDEX TABLE {t}",
                f"ALTER TABLE {t} DROP COLUMN IF EXISTS x, ADD COLUMN x float DEFAULT random()",
                f"ALTER TABLE {t} ALTER c SET (commutative = true)",
                f"ALTER TABLE {t} ALTER c RESET (commutative)",
                f"ALTER TABLE {t} DROP CONSTRAINT {t}_pkey; ALTER TABLE {t} ADD PRIMARY KEY (k)",
            ]
        )
        self.owner.query(sql)
        if sql.startswith("TRUNCATE"):
            self.rows.clear()

    def select(self) -> None:
        sql = f"SELECT k, {HASH} FROM {self.t} WHERE {self.where} ORDER BY k DESC"
        self.owner.expect(sql, self.hashes(self.have)[::-1], self.owner.query(sql))
