"""Promised: `verify` finds every wrong generated value, and nothing else.

Happens: release 0.3.0 kept no record of a generated column's former types. In a column that it made, `verify` passes a fee of 12.00 whose expression
gives 12.34. And it reports a sound row of a column whose type that release changed to `text`.

Control: the tables are made after the upgrade. LEDGERLINE_0_3_0 names the old program.
"""
import os

from operator_upgrade_rig import MixedFleet
from rig import args, until, verdict

FUNCTION = "CREATE OR REPLACE FUNCTION fee(numeric) RETURNS numeric IMMUTABLE LANGUAGE plpgsql AS 'BEGIN RETURN {}; END'"
TABLES = f"""{FUNCTION.format("floor($1)")};
    CREATE TABLE wrong (id int PRIMARY KEY, fare numeric, fee numeric(8, 2) GENERATED ALWAYS AS (fee(fare)) STORED);
    INSERT INTO wrong VALUES (1, 12.34); {FUNCTION.format("$1")};
    CREATE TABLE sound (id int PRIMARY KEY, fee numeric(8, 2) GENERATED ALWAYS AS (id / 3.0) STORED);
    INSERT INTO sound VALUES (1); ALTER TABLE sound ALTER fee TYPE text"""
# A query uses this index only once the upgrade has ended.
PROBE = "CREATE TABLE probe (at timestamptz); CREATE INDEX is_upgraded ON probe ((at AT TIME ZONE 'UTC'))"

with MixedFleet(os.environ["LEDGERLINE_0_3_0"]) as fleet:
    fleet.session().must(PROBE if args.control else f"{PROBE}; {TABLES}")
    fleet.upgrade()
    sql = fleet.session()
    assert until(lambda: "is_upgraded" in str(sql("EXPLAIN SELECT FROM probe WHERE at AT TIME ZONE 'UTC' = '2027-01-10'")), 60)
    if args.control:
        sql.must(TABLES)
    wrong, sound = (fleet.tool("verify", "--table", table).returncode for table in ("wrong", "sound"))
    verdict(wrong == 0 or sound != 0, f"verify exits with {wrong} for the wrong table, and with {sound} for the sound one")
