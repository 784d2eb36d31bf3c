"""Promised (docs/sql-differences.md): sequences are consecutive, and on the writer `last_value` is the last that was drawn, as in PostgreSQL.

Happens: a session that once read a sequence on a replica goes on seeing the value that is logged ahead after its node has become the writer,
even after DISCARD ALL and its own nextval. The control does not read the sequence before the switchover.
"""

from rig import Cluster, args, verdict

with Cluster() as cluster:
    cluster.session().must("CREATE TABLE t (id serial PRIMARY KEY); INSERT INTO t DEFAULT VALUES")
    pooled = cluster.session(cluster.nodes("replica")[0])
    pooled.must("SELECT 1" if args.control else "TABLE pg_sequences")
    assert cluster.call("switchover").returncode == 0 and cluster.writable_within(20)
    pooled.must("DISCARD ALL")
    [(drawn,)] = pooled.must("INSERT INTO t DEFAULT VALUES RETURNING id")
    [(shown,)], [(to_others,)] = (it.must("SELECT last_value FROM t_id_seq") for it in (pooled, cluster.session()))
verdict(shown != drawn, f"the session drew {drawn} and reads {shown}; another on the same node reads {to_others}")
