"""Promised: only the cluster's unrevoked certificates get in on a node's port (promise 64). docs/operate/security.md admits that
after a restart a node "knows only the file".

Happens: a laptop's certificate is revoked, and every node refuses it. The list is then lost, and the nodes restart. They start, the
revoked key runs operators' commands again, and `status` is healthy.

Control: the list stays.
"""
import shutil
import subprocess
import time

from rig import Cluster, args, verdict

with Cluster() as cluster:
    secrets, laptop = cluster.dir / "secrets", cluster.dir / "laptop"

    def run(*words: object) -> subprocess.CompletedProcess[str]:
        return subprocess.run([args.binary, *map(str, words)], capture_output=True, text=True, timeout=90)

    def switch_over() -> object:
        return run("switchover", "--meta", meta, "--secrets", laptop).returncode

    meta = cluster.members("meta")[0]["address"]
    run("certs", "--out", secrets, "--machine", "laptop").check_returncode()
    shutil.copytree(secrets, laptop, ignore=shutil.ignore_patterns("ca.key", "machines"))
    for name in "node.pem", "node.key":
        shutil.copy(secrets / "machines/laptop" / name, laptop)
    assert switch_over() == 0
    run("certs", "--out", secrets, "--revoke", laptop / "node.pem").check_returncode()
    time.sleep(5)
    assert switch_over() != 0, "the revocation did not hold"
    cluster.run("down")
    if not args.control:
        (secrets / "revoked.crl").unlink()
    if (started := cluster.tool("up", "--detach")).returncode:
        verdict(False, f"the nodes do not start: {started.stderr.strip()}")
    cluster.healthy_within(20)
    status = cluster.status()
    code = switch_over()
    verdict(code == 0, f"after the restart status is {status['health']} with {status['problems']}, and a switchover with the revoked key exits with {code}")
