"""An advisory lock has one holder. In PostgreSQL a holder that loses its lock loses its connection, and can watch for that.

After a switchover another client takes the lock, while the idle holder's connection stays open and silent. The control has no switchover.
"""
import select

from rig import Cluster, args, verdict

with Cluster() as cluster:
    holder = cluster.session()
    holder.must("SELECT pg_advisory_lock(1)")
    assert args.control or cluster.call("switchover").returncode == 0
    is_taken = cluster.session().must("SELECT pg_try_advisory_lock(1)")[0][0]
    is_told = bool(select.select([holder.link.fileno()], [], [], 10)[0])
verdict(is_taken and not is_told, f"a second client has the lock: {is_taken}; the first heard of it within 10 s: {is_told}")
