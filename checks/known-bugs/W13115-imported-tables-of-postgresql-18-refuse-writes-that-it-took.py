"""Promised (160, 208, migrate.md): `import` names what it does not carry, and `--finish` stops if definitions differ.

On PostgreSQL 18 a partition has its parent's identity. After the move an insert into the partition gets 23502, and no call has named that.
`NOT NULL … NOT VALID` on a composite column becomes `IS NOT NULL`, which also tests the fields, so a row that was valid can no longer be updated.

In the control the key is a `bigserial`, and the constraint is valid.
It needs $PG18BIN.
"""
from connectors_rig import Move, server
from rig import Cluster, args, verdict

KEY, VALIDITY = ("bigserial", "") if args.control else ("bigint GENERATED ALWAYS AS IDENTITY", "NOT VALID")
WRITES = ["INSERT INTO payments_1 (month) VALUES (1)", "UPDATE fares SET id = id + 1"]

with Cluster(replicas=0) as cluster, server(18) as postgres:
    move = Move(cluster, postgres)
    there = move.source()
    there.must(f"""CREATE TABLE payments (id {KEY}, month int, PRIMARY KEY (id, month)) PARTITION BY LIST (month);
        CREATE TABLE payments_1 PARTITION OF payments FOR VALUES IN (1);
        CREATE TYPE price AS (cents int, tip int); CREATE TABLE fares (id int PRIMARY KEY, price price);
        ALTER TABLE fares ADD CONSTRAINT priced NOT NULL price {VALIDITY}; INSERT INTO fares VALUES (1, (100, NULL))""")
    for sql in WRITES:
        there.must(sql)
    code, said = move.run("--check")
    if code:
        verdict(False, f"the import was refused: {said}")
    move.must()
    move.must("--finish")
    answers = [move.ledgerline()(sql) for sql in WRITES]
verdict(answers != ["ok", "ok"], f"an insert into the partition, and an update of the row with a null field: {answers}")
