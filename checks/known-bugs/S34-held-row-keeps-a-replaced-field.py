"""Promised: an answer that PostgreSQL's manual allows (docs/sql.md).

A routine holds a row, and a field of a value within it gives way to another of the same name. The row's JSON still has the old
value under that name, where PostgreSQL has null. The control alters nothing."""
from paths_rig import compare
from rig import args

change = "" if args.control else "ALTER TYPE price DROP ATTRIBUTE amount; ALTER TYPE price ADD ATTRIBUTE amount numeric(12, 0);"
compare(held=(
    f"""CREATE TYPE price AS (currency text, amount numeric(10, 2)); CREATE TABLE bill (total price); INSERT INTO bill VALUES ('(EUR,12.34)');
        CREATE FUNCTION f() RETURNS text LANGUAGE plpgsql AS
            'DECLARE r record; BEGIN SELECT * INTO r FROM bill; {change} RETURN to_json(r); END';""",
    ["SELECT f()"]))
