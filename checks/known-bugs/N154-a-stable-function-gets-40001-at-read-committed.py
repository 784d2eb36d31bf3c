"""docs/sql.md: READ COMMITTED is as in PostgreSQL, whose applications do not retry at that level.

A stable function gets 40001 if the table that it reads was given an index after its statement began. The control makes no index.
"""
from features_rig import compare
from rig import Server, args


def read_beside_ddl(server: Server) -> object:
    owner, reader = server.session(), server.session()
    owner.must("""CREATE TABLE t AS SELECT 1 AS n;
        CREATE FUNCTION total() RETURNS int STABLE LANGUAGE plpgsql AS 'BEGIN RETURN (SELECT sum(n) FROM t WHERE n = 1); END'""")
    reader.must("BEGIN; DECLARE c CURSOR FOR SELECT total()")
    if not args.control:
        owner.must("CREATE INDEX ON t (n)")
    return reader("SELECT 1; FETCH c")


compare(read_beside_ddl)
