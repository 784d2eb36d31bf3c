"""Promised: a dump restores the database as it was.

Happens: a view that could not be respelled after a change to its tables is kept, and dumped, over a subquery. It takes writes, and its
restored copy gets 55000. The control joins with ON, and not with USING.
"""

from rig import Cluster, args, verdict

JOIN = "ON a.id = b.id" if args.control else "USING (id)"

with Cluster(replicas=0) as cluster:
    sql = cluster.session()
    sql.must("CREATE TABLE t (id int); CREATE TABLE a (id int); CREATE TABLE b (id int)")
    sql.must(f"CREATE VIEW v AS SELECT * FROM t WHERE id IN (SELECT a.id FROM a JOIN b {JOIN})")
    sql.must("ALTER TABLE a RENAME id TO a_id; ALTER TABLE t ADD note text; INSERT INTO v VALUES (1)")
    [(dumped,)] = sql.must("SELECT pg_get_viewdef('v'::regclass)")
    sql.must(f"CREATE VIEW restored AS {dumped}")
    outcome = sql("INSERT INTO restored VALUES (2)")
verdict(outcome != "ok", f"{outcome} through {dumped}")
