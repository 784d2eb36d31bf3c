"""Promised: a node needs `cache_mb` plus `client_memory_mb`, "and some to spare" (docs/operate/sizing.md, promise 219).

Happens: one short `jsonpath` comparison, which any role may send, takes the node far past that before it fails with `53200`.
The node's address space is capped, so that it cannot harm the machine.

Control: the path has a hundredth of the operands, which fit the budget.
"""
import re
import resource
from pathlib import Path

from rig import Cluster, args, verdict

BUDGET = 1100
PATH = "$" + ("[" + ",".join("0" * 100) + "]") * (3 if args.control else 4) + " == 2"
QUERY = f"SELECT jsonb_path_match('1', '{PATH}')"

with Cluster(replicas=0, client_memory_mb=BUDGET) as cluster:
    pid = cluster.members("writer")[0]["pid"]

    def megabytes(name: str) -> int:
        return int(re.findall(name + r":\s+(\d+)", Path(f"/proc/{pid}/status").read_text())[0]) >> 10

    cap = (megabytes("VmSize") + 6000) << 20
    resource.prlimit(pid, resource.RLIMIT_AS, (cap, cap))
    before = megabytes("VmHWM")
    answer = cluster.session()(QUERY)
    grown = megabytes("VmHWM") - before
    verdict(grown > 1.3 * BUDGET, f"the query gives {answer}, and the node grew by {grown} MB under a budget of {BUDGET} MB")
