"""checks/PROMISES.md, 101: an import loses no commit of the source.

After `--finish` the source's own subscription still writes there, and nothing says so. The control commits that row before the finish.
"""
from rig import Cluster, args, until, verdict
from streams_rig import conninfo, must_import, run_import, source

with Cluster(replicas=0) as cluster, source() as postgres, source(port=args.port + 98) as upstream:
    there, origin = postgres.session(), upstream.session()
    origin.must("CREATE TABLE t (id int PRIMARY KEY); CREATE PUBLICATION p FOR ALL TABLES")
    there.must("CREATE TABLE t (id int PRIMARY KEY)")
    there.must(f"CREATE SUBSCRIPTION s CONNECTION '{conninfo(upstream.dsn)}' PUBLICATION p WITH (copy_data = false)")

    def write() -> None:
        origin.must("INSERT INTO t VALUES (1)")
        until(lambda: postgres.session().must("TABLE t"), 20)

    must_import(cluster, postgres)
    if args.control:
        write()
    code, said = run_import(cluster, postgres, "--finish")
    if code:
        verdict(False, f"the finish is refused: {said}")
    if not args.control:
        write()
    theirs, ours = postgres.session().must("TABLE t"), cluster.session().must("TABLE t")
verdict(theirs != ours, f"the source has {theirs}, and Ledgerline {ours}")
