"""Promised (docs/sql-limits.md): a statement works up to its limits and fails with 54001 past them, and timeouts take effect
within milliseconds, during planning too. Each CTE here reads the one before it twice. Planning walks each once for every path to
it, with no checkpoint in a walk, so 40 steps do not end. PostgreSQL answers in milliseconds. This script kills the writer if a
statement lasts 25 s. The control reads each CTE once."""
from functools import partial

from rig import Cluster, args, verdict
from stress_rig import watched

STEPS = dict(join="select a.x from {} a join {} b using (x)", union="select x from {} union select x from {}")
with Cluster(replicas=0) as cluster:
    s, seen = cluster.session(), {}
    s.must("create table t(x int primary key); insert into t values (0); set statement_timeout = '5s'")
    for name, step in STEPS.items():
        steps = "".join(f", s{n + 1} as ({step.format(f's{n}', 't' if args.control else f's{n}')})" for n in range(40))
        seen[name] = watched(cluster, partial(s, f"with s0 as (select x from t){steps} select * from s40"), most_seconds=25)
verdict(any(it.answer not in ([(0,)], "54001") for it in seen.values()),
        "with a timeout of 5 s, " + "; ".join(f"{name}: {it.text}" for name, it in seen.items()))
