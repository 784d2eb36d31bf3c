"""In a second database, fights over a few rows that keys tie together. Every snapshot must keep the keys, and every wait must end."""

from time import monotonic as now

import psycopg

from events import Event
from workload.client import Client


class Family(Client):
    SCHEMA = """CREATE TABLE p (id int PRIMARY KEY, u int UNIQUE, n int NOT NULL DEFAULT 0 CHECK (n >= 0)); ALTER TABLE p ALTER n SET (commutative = true);
    CREATE TABLE c1 (id int PRIMARY KEY, r int REFERENCES p ON DELETE CASCADE ON UPDATE CASCADE) PARTITION BY RANGE (id);
    CREATE TABLE c1a PARTITION OF c1 FOR VALUES FROM (0) TO (3); CREATE TABLE c1b PARTITION OF c1 DEFAULT; CREATE INDEX ON c1 (r);
    CREATE TABLE c2 (id int PRIMARY KEY, r int UNIQUE REFERENCES p (u) ON DELETE SET NULL ON UPDATE CASCADE);
    CREATE TABLE c3 (id int UNIQUE, r int REFERENCES p DEFERRABLE INITIALLY DEFERRED);
    CREATE TABLE c4 (id int PRIMARY KEY, r int REFERENCES c1 ON DELETE CASCADE ON UPDATE CASCADE);
    CREATE TABLE c5 (id int PRIMARY KEY, r int REFERENCES c5 ON DELETE CASCADE ON UPDATE SET NULL);
    CREATE TABLE c6 (id int PRIMARY KEY, r int REFERENCES c3 (id))"""
    KEYS = [("c1", "p", "id"), ("c2", "p", "u"), ("c3", "p", "id"), ("c4", "c1", "id"), ("c5", "c5", "id"), ("c6", "c3", "id")]
    BREACHES = " UNION ALL ".join(
        [f"SELECT 'orphan in {c}', r FROM {c} WHERE r NOT IN (SELECT {k} + 0 FROM {p} WHERE {k} IS NOT NULL) AND r IS NOT NULL" for c, p, k in KEYS]
        + [f"SELECT 'twice in {t}', {k} + 0 FROM {t} GROUP BY 2 HAVING count({k}) > 1" for t, k in [("p", "u"), ("c1", "id"), ("c2", "r"), ("c3", "id")]]
    )

    def step(self) -> None:
        r = self.r
        e: Event = dict(start=now(), ops=[])
        try:
            self.query("BEGIN ISOLATION LEVEL " + (level := r.choice(["READ COMMITTED"] * 2 + ["REPEATABLE READ", "SERIALIZABLE"])))
            e["level"] = level
            for _ in range(r.randint(1, 5)):
                (c, p, k), a, b = r.choice(self.KEYS), r.randrange(6), r.randrange(6)
                sql = r.choice(
                    [
                        f"INSERT INTO p VALUES ({a}, {b}) ON CONFLICT DO NOTHING",
                        f"INSERT INTO p VALUES ({a}, {b}) ON CONFLICT (id) DO UPDATE SET u = {b}",
                        f"DELETE FROM {p} WHERE {k} = {a}",
                        f"UPDATE {p} SET {k} = {b} WHERE {k} = {a}",
                        f"UPDATE p SET n = n + {b - 2} WHERE id = {a}",
                        f"INSERT INTO {c} VALUES ({a}, {b}) ON CONFLICT (id) DO UPDATE SET r = {b}",
                        f"INSERT INTO {c} VALUES ({a}, {b})",
                        f"UPDATE {c} SET r = {b} WHERE id = {a}",
                        f"UPDATE {c} SET id = {b} WHERE id = {a}",
                        f"DELETE FROM {c} WHERE r <= {a}",
                        f"SELECT FROM {p} WHERE {k} = {a} FOR {r.choice(['KEY SHARE', 'SHARE', 'NO KEY UPDATE', 'UPDATE'])}",
                        f"MERGE INTO {c} t USING (VALUES ({a})) s (id) ON t.id = s.id WHEN MATCHED THEN DELETE WHEN NOT MATCHED THEN INSERT VALUES ({a}, {b})",
                    ]
                )
                op: list[object] = [now(), sql]
                e["ops"].append(op)
                try:
                    self.query("SAVEPOINT s; " + sql)
                    op.append(now())
                    if r.random() < 0.1:
                        self.query("ROLLBACK TO s")
                        op.append("undone")
                except psycopg.IntegrityError as error:
                    self.query("ROLLBACK TO s")
                    op.append(error.sqlstate)
            self.commit(e)
        except psycopg.Error as error:
            self.failed(e, error)
        self.put("family", **e)
        self.put("keys", breaches=self.query(self.BREACHES))
