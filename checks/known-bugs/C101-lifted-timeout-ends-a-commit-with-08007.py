"""Promised: timeouts work as in PostgreSQL, and 08007 comes of a timeout while a reply waits for storage.

A session has a statement_timeout, and lifts it for one long transaction with SET LOCAL statement_timeout = 0.
Its COMMIT then ends the connection with 08007 at once, on a healthy cluster, though no timeout applies to it.
That is so by the extended protocol, which JDBC always uses, and for a script that is sent as one string.
The control raises the timeout to an hour instead of lifting it.
"""
from clients_rig import Run, Sync, Wire
from rig import Cluster, args, verdict

lifted = "'1h'" if args.control else "0"
work = ["BEGIN", f"SET LOCAL statement_timeout = {lifted}", "INSERT INTO settled SELECT 1 FROM pg_sleep(0.5)", "COMMIT"]
with Cluster() as cluster:
    cluster.session().must("CREATE TABLE settled (n int)")
    ends: dict[str, list[str]] = {"extended": [], "one string": []}
    for form, got in ends.items():
        for _ in range(10):
            client = Wire(cluster.dsn, options="-c statement_timeout=300")
            for request in [Run(sql) + Sync for sql in work] if form == "extended" else ["; ".join(work)]:
                replies = client(request)
            got.append(replies[-2])
            client.close()
failed = {form: [end for end in got if end != "C COMMIT"] for form, got in ends.items()}
verdict(any(failed.values()), "; ".join(f"{form}: {len(got)} of 10 commits got {sorted(set(got)) or 'an error'}" for form, got in failed.items()))
