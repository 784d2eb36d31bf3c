"""Large and small transactions that fight over the same rows. Each adds to `tally` what its replies say that it added to the rows."""

from time import monotonic as now

import psycopg

from events import Event
from workload.client import Client


class Crowd(Client):
    pause = 0.03

    def step(self) -> None:
        r = self.r
        e: Event = dict(id=self.new_id(), start=now(), ops=[])
        try:
            self.query("BEGIN ISOLATION LEVEL " + r.choice(["READ COMMITTED"] * 5 + ["REPEATABLE READ", "SERIALIZABLE"]))
            added, t, low = 0, r.choice(["crowd1", "crowd1", "crowd2"]), r.randrange(2500)
            for _ in range(r.randint(1, 4)):
                x, high, undone = r.randint(1, 999), low + r.choice([0, 0, 5, 300, 1500]), r.random() < 0.25
                where, keys = f"k BETWEEN {low} AND {high}" if high > low else f"k = {low}", f"generate_series({low}, {high}, {r.choice([1, 1, 3])})"
                sql = r.choice(
                    [
                        f"UPDATE {t} SET n = n + {x} WHERE {where}",
                        f"UPDATE {t} SET n = n + {x}, pad = repeat('x', {r.choice([0, 200])}) WHERE {where}",
                        f"UPDATE {t} SET c = c + {x} WHERE {where}",
                        f"INSERT INTO {t} SELECT {keys}, {x} ON CONFLICT DO NOTHING",
                        f"INSERT INTO {t} SELECT {keys}, {x} ON CONFLICT (k) DO UPDATE SET n = {t}.n + {x}",
                        f"INSERT INTO {t} SELECT g, {x} FROM {keys} g WHERE NOT EXISTS (SELECT FROM {t} WHERE k = g)",
                        f"UPDATE {t} SET k = -k - 1, n = n + {x} WHERE {where} AND k % 50 = 0",
                        f"MERGE INTO {t} USING {keys} g ON k = g WHEN MATCHED THEN UPDATE SET c = c + {x} WHEN NOT MATCHED THEN INSERT VALUES (g, {x})",
                        f"WITH held AS (SELECT k, n, c FROM {t} WHERE {where} FOR UPDATE {r.choice(['', 'SKIP LOCKED'])}) "
                        f"UPDATE {t} SET n = held.n + held.c + {x}, c = 0 FROM held WHERE held.k = {t}.k",
                        f"WITH gone AS (DELETE FROM {t} WHERE {r.choice([where, where, 'k < 0'])} "
                        "RETURNING n + c AS n) SELECT -coalesce(sum(n), 0)::bigint FROM gone",
                    ]
                )
                e["ops"].append(sql)
                if undone:
                    self.query("SAVEPOINT s")
                rows = self.query(sql)
                added += 0 if undone else rows[0][0] if rows else x * self.rowcount
                if undone:
                    self.query("ROLLBACK TO s")
                low = r.randint(low, high + 1)
            e["added"] = added
            self.query(f"INSERT INTO tally VALUES ({e['id']}, {added})")
            self.commit(e)
        except psycopg.Error as error:
            self.failed(e, error)
        self.put("crowd", **e)
