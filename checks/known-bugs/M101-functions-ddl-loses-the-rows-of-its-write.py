"""Promised: confirmed rows are kept, and `55006` protects unfinished work from the session's own DDL (docs/sql-differences.md).
A function that an INSERT calls drops a domain with CASCADE, which takes a partition's primary key and so rewrites it.
The INSERT goes on into the dropped tree, and reports three rows, of which one is kept. PostgreSQL gives 55006."""
import psycopg

from rig import Cluster, args, verdict

with Cluster() as cluster:
    sql = cluster.session()
    ddl = "NULL" if args.control else "DROP DOMAIN code CASCADE"
    sql.must(f"""CREATE DOMAIN code AS int;
        CREATE TABLE p (id int, k int, c code) PARTITION BY LIST (k);
        CREATE TABLE p1 PARTITION OF p (PRIMARY KEY (c)) FOR VALUES IN (1);
        CREATE FUNCTION f(i int) RETURNS int LANGUAGE plpgsql AS $$BEGIN IF i = 2 THEN {ddl}; END IF; RETURN i; END$$""")
    try:
        confirmed = sql.link.execute("INSERT INTO p SELECT f(i), 1, i FROM generate_series(1, 3) i").rowcount
    except psycopg.Error as error:
        assert error.sqlstate in ("55006", "0A000"), error
        confirmed = 0
    kept = sql.must("SELECT count(*) FROM p")[0][0]
verdict(kept != confirmed, f"{confirmed} rows confirmed, {kept} kept")
