"""The clients of a chain, which record and judge nothing. Each transaction takes the next step in `head`, changes `cells` in a way that
depends on all earlier steps, and adds rows to `trail`, which has no key. So one that is lost, repeated, split or reordered changes a sum."""
from time import monotonic as now

from chain_checks import BUCKETS, CELLS, PRIME, Op, cells_of
from clients import SNAPSHOT, Client, Refused, Session
from cluster import until

LEAVES = "cells_low", "cells_even", "cells_odd", "cells_rest"
SCHEMA = f"""
    CREATE DOMAIN residue AS bigint NOT NULL CHECK (VALUE BETWEEN 0 AND {PRIME});
    CREATE TABLE head (id int PRIMARY KEY, step bigint, token bigint);
    CREATE TABLE trail (step bigint, token bigint, cell bigint);
    CREATE TABLE cells (id bigint, bucket bigint, value residue, pad text, PRIMARY KEY (id, bucket),
        tags bigint[] GENERATED ALWAYS AS (ARRAY[value % 3, 3 + value % 1000]) STORED) PARTITION BY RANGE (bucket);
    CREATE TABLE cells_low PARTITION OF cells FOR VALUES FROM (0) TO (30);
    CREATE TABLE cells_middle PARTITION OF cells FOR VALUES FROM (30) TO (80) PARTITION BY HASH (id);
    CREATE TABLE cells_even PARTITION OF cells_middle FOR VALUES WITH (MODULUS 2, REMAINDER 0);
    CREATE TABLE cells_odd PARTITION OF cells_middle FOR VALUES WITH (MODULUS 2, REMAINDER 1);
    CREATE TABLE cells_rest PARTITION OF cells DEFAULT;
    CREATE INDEX cells_value ON cells (value);
    CREATE INDEX cells_tags ON cells USING gin (tags);
    CREATE VIEW sound_cells AS SELECT * FROM cells WHERE bucket = value % {BUCKETS} WITH CHECK OPTION;
    ALTER TABLE cells ENABLE ROW LEVEL SECURITY;
    CREATE POLICY below_cut ON cells USING (bucket < (SELECT token % {BUCKETS} FROM head));
    GRANT SELECT ON head, cells TO tenant"""
PAD = "repeat(md5(({})::text), 8)"
FILL = f"INSERT INTO head VALUES (1, 0, 0); INSERT INTO cells SELECT i, i % {BUCKETS}, i, {PAD.format('i')} FROM generate_series(0, {CELLS - 1}) i"

SUMS = f"SELECT count(*) FILTER (WHERE pad = {PAD.format('value')}), sum(id * value), sum(bucket) FROM"
PARALLEL = "SET LOCAL max_parallel_workers_per_gather = 4; SET LOCAL min_parallel_table_scan_size = '64kB';"
SERIAL = "SET LOCAL max_parallel_workers_per_gather = 0;"
WAYS = {
    "in parallel": f"{PARALLEL} {SUMS} cells",
    "serially": f"{SERIAL} {SUMS} cells",
    "pruned": f"{PARALLEL} {SUMS} (SELECT * FROM cells WHERE bucket < {{cut}} UNION ALL SELECT * FROM cells WHERE bucket >= {{cut}}) c",
    "by partition": f"{SERIAL} {SUMS} ({' UNION ALL '.join(f'TABLE {leaf}' for leaf in LEAVES)}) c",
    "by index": f"{SERIAL} {SUMS} generate_series(0::bigint, {PRIME}, 2000) low,"
                " LATERAL (SELECT * FROM cells WHERE value >= low AND value < low + 2000 OFFSET 0) c",
    "by GIN": f"{SERIAL} {SUMS} generate_series(3::bigint, 1002) tag, LATERAL (SELECT * FROM cells WHERE tags @> ARRAY[tag] OFFSET 0) c",
    "under a policy": f"{PARALLEL} SET LOCAL ROLE tenant; {SUMS} cells; RESET ROLE; {SUMS} cells WHERE bucket >= {{cut}}",
}
FORBIDDEN = {  # each with the error that it must get
    "UPDATE cells SET value = -1 WHERE id = {}": "23514",
    "UPDATE sound_cells SET bucket = bucket + 50 WHERE id = {}": "44000",
    "SET LOCAL ROLE tenant; DELETE FROM cells WHERE id = {}": "42501",
}
PLANS = {"in parallel": "Workers Launched", "by index": "Index Scan", "by GIN": "Index Scan"}  # what EXPLAIN must show
LONG_SECONDS = 5, 25


class Chain:
    """The actions on one chain at one site, which `follows` if a subscription writes it."""

    def __init__(self, name: str, follows: bool) -> None:
        self.labels = {"chain": name, "follows": follows}

    def advance(self, client: Client, op: Op) -> None:
        token = client.random.getrandbits(48)
        cells, value = cells_of(token), f"(value * 31 + {token}) % {PRIME}"
        op.update(self.labels, token=token)
        (op["step"],), = client.sql(f"BEGIN; UPDATE head SET step = step + 1, token = {token} RETURNING step")
        client.sql(f"UPDATE {client.random.choice(['cells', 'sound_cells'])} SET value = {value}, bucket = {value} % {BUCKETS}, pad = {PAD.format(value)}"
                   f" WHERE id BETWEEN {cells[0]} AND {cells[-1]}")
        client.sql(f"SAVEPOINT undone; DELETE FROM cells WHERE id = {cells[0]}; INSERT INTO trail VALUES (1, 1, 1); ROLLBACK TO undone")
        client.sql(f"INSERT INTO trail SELECT {op['step']}, {token}, generate_series({cells[0]}, {cells[-1]})")
        op["commit_sent"] = now()
        client.sql("COMMIT")
        if client.sql.tag != b"COMMIT":
            raise Refused(f"40000 COMMIT answered {client.sql.tag}")

    def trespass(self, client: Client, op: Op) -> None:
        statement, code = client.random.choice(list(FORBIDDEN.items()))
        try:
            # At READ COMMITTED it would rightly find no row, if a subscription has just deleted it to move it.
            client.sql(f"{SNAPSHOT}; " + statement.format(client.random.randrange(CELLS)))
            op.update(self.labels, allowed=f"{statement}: {client.sql.tag.decode()}")
        except Refused as error:
            if not str(error).startswith(code):
                raise
        client.sql("ROLLBACK")

    def begin(self, sql: Session, op: Op) -> None:
        op.update(self.labels, sums=[])
        op.update(heads=sql(f"{SNAPSHOT}; SELECT step, token FROM head") or [[-1, -1]], seen=now())

    def add_up(self, sql: Session, op: Op, ways: list[str]) -> None:
        for way in ways:
            parts = sql(WAYS[way].format(cut=op["heads"][0][1] % BUCKETS))
            op["sums"].append(["cells", way, [sum(column) for column in zip(*parts, strict=True)]])
        op["sums"].append(["trail", "in parallel", sql(f"{PARALLEL} SELECT count(*), sum(step * cell) FROM trail")[0]])
        op["heads"] += sql("SELECT step, token FROM head; COMMIT")

    def scan(self, client: Client, op: Op) -> None:
        self.begin(client.sql, op)
        self.add_up(client.sql, op, [client.random.choice(list(WAYS))])

    def scan_late(self, client: Client, op: Op) -> None:
        """Takes a snapshot, and first reads the large tables many seconds and perhaps a failover later."""
        self.begin(client.sql, op)
        until(client.load.is_stopping, client.random.uniform(*LONG_SECONDS))
        self.add_up(client.sql, op, client.random.sample(list(WAYS), 2))

    def maintain(self, client: Client, op: Op) -> None:
        """DDL that changes no row. It gives up on a lock soon, as the chain's writers would queue behind it."""
        leaf = client.random.choice(LEAVES)
        op["statements"] = client.random.choice([
            ["DROP INDEX cells_value; CREATE INDEX cells_value ON cells (value)"],
            [f"DROP INDEX IF EXISTS {leaf}_extra", f"CREATE INDEX CONCURRENTLY IF NOT EXISTS {leaf}_extra ON {leaf} (value, id)"],
            ["DROP INDEX cells_tags; CREATE INDEX cells_tags ON cells USING gin (tags)"],
            ["ALTER DOMAIN residue DROP CONSTRAINT IF EXISTS extra; ALTER DOMAIN residue ADD CONSTRAINT extra CHECK (VALUE <> -2)"],
            [f"REINDEX TABLE {leaf}"],
            [f"VACUUM FULL {leaf}"],
            ["ALTER TABLE cells DETACH PARTITION cells_low; ALTER TABLE cells ATTACH PARTITION cells_low FOR VALUES FROM (0) TO (30)"],
        ])
        client.sql("SET lock_timeout = '1s'; SET max_parallel_maintenance_workers = 4; SET min_parallel_table_scan_size = '64kB'")
        for statement in op["statements"]:
            client.sql(statement)
        op.update(self.labels, findings=client.sql(f"SELECT kind, object, row_key FROM ledgerline_verify('{leaf}') LIMIT 3"))
