"""Promised: `--finish` stops if default privileges differ, and no role gains a right by the move (docs/replication.md).

Happens: it passes though only the source withholds EXECUTE on a superuser's new functions from PUBLIC.
After the move, any role can call that superuser's next SECURITY DEFINER function.

Control: the functions' maker is no superuser, and `--finish` refuses.
"""
from rig import Cluster, args, verdict
from streams_rig import must_import, run_import, source

with Cluster(replicas=0) as cluster, source() as postgres:
    there = postgres.session()
    there.must(f"CREATE ROLE clerk; CREATE ROLE deploy {'' if args.control else 'SUPERUSER'}; GRANT CREATE ON SCHEMA public TO deploy")
    must_import(cluster, postgres)
    there.must("ALTER DEFAULT PRIVILEGES FOR ROLE deploy REVOKE EXECUTE ON FUNCTIONS FROM PUBLIC")
    ask = "BEGIN; SET ROLE deploy; CREATE FUNCTION refund() RETURNS int SECURITY DEFINER RETURN 1; SET ROLE clerk; SELECT refund()"
    theirs = there(ask)
    there.must("ROLLBACK")
    code, said = run_import(cluster, postgres, "--finish")
    ours = cluster.session()(ask)
verdict(code == 0 and ours != theirs, f"the role's call gave {theirs}, and gives {ours}; --finish gave {code}: {said}")
