"""Promised (docs/sql-differences.md): a `SERIALIZABLE` writer gets `40001` if "a function has taken a name that it called".

Another session's temporary function can take no call, yet it fails the commit of a transaction that has only inserted.
The control's transaction also reads a table, and commits.
"""
from rig import Cluster, args, verdict

with Cluster(replicas=0, groups=1) as cluster:
    loader, other = cluster.session(), cluster.session()
    loader.must("CREATE TABLE fees (cents numeric); CREATE TABLE rates (rate int)")
    loader.must("BEGIN ISOLATION LEVEL SERIALIZABLE; INSERT INTO fees VALUES (round(1.5))")
    if args.control:
        loader.must("SELECT * FROM rates")
    other.must("CREATE FUNCTION pg_temp.round(float8, int) RETURNS numeric LANGUAGE sql AS 'SELECT round($1::numeric, $2)'")
    answer = loader("COMMIT")
verdict(answer != "ok", f"COMMIT got {answer}")
