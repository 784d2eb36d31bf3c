"""docs/security.md: only the cluster's members can reach its nodes.

A certificate cannot be revoked, so a copy of it commands the cluster after it has been replaced. The control has another authority's.
"""
import shutil

from rig import Cluster, args, finish, until, verdict

with Cluster() as cluster:
    old = f"{cluster.dir}/old"
    if args.control:
        finish([args.binary, "certs", "--out", old], 30)
    else:
        shutil.copytree(f"{cluster.dir}/secrets", old)
    assert finish([args.binary, "certs", "--out", f"{cluster.dir}/secrets"], 30).returncode == 0
    assert until(lambda: all("reloaded certificates" in cluster.log(node) for node in cluster.nodes()), 30)
    done = finish([args.binary, "switchover", "--meta", cluster.nodes("meta")[0]["address"], "--secrets", old], 90)
verdict(done.returncode == 0, f"a switchover with the old certificate: {done.said}")
