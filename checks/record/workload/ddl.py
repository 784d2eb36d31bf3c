"""Changes the shared tables in ways that change no row."""

from time import monotonic as now

import psycopg

from events import Event
from workload.client import Client
from workload.schema import SHARED


class Ddl(Client):
    pause = 0.6

    def connected(self) -> None:
        self.query(
            "SET lock_timeout = '1s'; SET statement_timeout = '20s'; SET max_parallel_maintenance_workers = 2; SET min_parallel_table_scan_size = '64kB'"
        )

    def step(self) -> None:
        r = self.r
        t, leaf = r.choice(SHARED), r.choice(["items", "heap", "bare", "parts_a", "parts_b1", "parts_c"])
        statements = r.choice(
            [
                [
                    f"DROP INDEX CONCURRENTLY IF EXISTS {leaf}_x",
                    f"CREATE {r.choice(['INDEX', 'UNIQUE INDEX'])} CONCURRENTLY {leaf}_x ON {leaf} ({r.choice(['u', 'v DESC, k', 'c, k'])})",
                ],
                [
                    f"DROP INDEX IF EXISTS {leaf}_x",
                    f"CREATE INDEX {r.choice(['', 'CONCURRENTLY'])} {leaf}_x ON {leaf} {r.choice(['(v) WHERE c >= 0', 'USING gin ((ARRAY[v % 7]))'])}",
                ],
                [f"DROP INDEX IF EXISTS {leaf}_x"],
                [f"REINDEX TABLE CONCURRENTLY {leaf}"],
                [f"REINDEX TABLE {leaf}"],
                [f"VACUUM FULL {r.choice([leaf, 'accounts', 'pots', 'ledger_0', 'turns'])}"],
                [f"ANALYZE {t}"],
                [
                    f"ALTER TABLE {t} DROP COLUMN IF EXISTS x",
                    f"ALTER TABLE {t} ADD COLUMN x int DEFAULT {r.choice(['7', '(random() * 9)::int'])}",
                    f"ALTER TABLE {t} ALTER x TYPE {r.choice(['bigint', 'numeric'])}",
                ],
                ["ALTER TABLE parts DETACH PARTITION parts_a; ALTER TABLE parts ATTACH PARTITION parts_a FOR VALUES FROM (0) TO (300)"],
                [f"ALTER TABLE {r.choice([t, leaf])} ALTER c {r.choice(['SET (commutative = true)'] * 2 + ['RESET (commutative)'])}"],
                [f"ALTER TABLE {t} DROP CONSTRAINT IF EXISTS sane, ADD CONSTRAINT sane CHECK (c >= 0) NOT VALID", f"ALTER TABLE {t} VALIDATE CONSTRAINT sane"],
                ["ALTER TABLE heap DROP CONSTRAINT IF EXISTS heap_pkey"],
                ["ALTER TABLE heap DROP CONSTRAINT IF EXISTS heap_pkey, ADD PRIMARY KEY (k)"],
            ]
        )
        invalid = self.query("SELECT indexrelid::regclass::text FROM pg_index WHERE NOT indisvalid")
        statements += [f"DROP INDEX {name}" for (name,) in invalid if "." not in name]  # another schema's may be being built
        for sql in statements:
            e: Event = dict(sql=sql, start=now(), outcome="ok")
            try:
                self.query(sql)
            except psycopg.Error as error:
                self.failed(e, error)
            self.put("ddl", **e)
            if e["outcome"] != "ok":
                break
        else:
            self.put("verify", table=leaf, problems=self.query(f"SELECT * FROM ledgerline_verify('{leaf}') LIMIT 5"))
