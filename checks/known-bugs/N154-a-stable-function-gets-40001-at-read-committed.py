"""docs/sql.md: READ COMMITTED is as in PostgreSQL, whose applications do not retry at that level.

A stable function gets 40001 if the table that it reads was made after its statement began. The control makes it before.
"""
from features_rig import compare
from rig import Server, args


def read_beside_ddl(server: Server) -> object:
    owner, reader = server.session(), server.session()
    owner.must("CREATE FUNCTION total() RETURNS int STABLE LANGUAGE plpgsql AS 'BEGIN RETURN (SELECT count(*) FROM t); END'")
    if args.control:
        owner.must("CREATE TABLE t (n int)")
    reader.must("BEGIN; DECLARE c CURSOR FOR SELECT total()")
    owner.must("CREATE TABLE IF NOT EXISTS t (n int)")
    return reader("SELECT 1; FETCH c")


compare(read_beside_ddl)
