"""checks/PROMISES.md, 101: an import loses no commit of the source.

After `--finish --way-back` a superuser's session that makes itself writable, as the operator's must, still writes there.
The control commits that row before the finish.
"""
from rig import Cluster, args, verdict
from streams_rig import must_import, source

WRITE = "SET default_transaction_read_only = off; BEGIN READ WRITE; INSERT INTO t VALUES (1); COMMIT"
with Cluster(replicas=0) as cluster, source() as postgres:
    postgres.session().must("CREATE TABLE t (id int PRIMARY KEY)")
    must_import(cluster, postgres)
    if args.control:
        postgres.session().must(WRITE)
    must_import(cluster, postgres, "--finish", "--way-back")
    if not args.control:
        postgres.session()(WRITE)
    theirs, ours = postgres.session().must("TABLE t"), cluster.session().must("TABLE t")
verdict(theirs != ours, f"the source has {theirs}, and Ledgerline {ours}")
