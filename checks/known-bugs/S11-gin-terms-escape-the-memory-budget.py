"""Promised (docs/sql-limits.md, Memory): a node has one budget for all its clients, and 53200 fails the statement that passes it.
A GIN index's terms are not charged. With a budget of 256 MB, eight sessions search with an array of 600,000 numbers, named in
eight conditions. The verdict is on the growth of the writer's peak memory. The control has no index."""

import threading

from rig import Cluster, args, verdict

BUDGET = 256
with Cluster(client_memory_mb=BUDGET) as cluster:
    s = cluster.session()
    s.must("create table t(id int primary key, a int[]); insert into t select i, array[-i] from generate_series(1, 3) i")
    s.must("create table wanted as select array(select generate_series(1, 600000)) w")
    if not args.control:
        s.must("create index on t using gin (a)")
    test = " and ".join(f"a && w{n}" for n in range(8))
    s.must(f"""create function search() returns void language plpgsql as $$
        declare w0 int[] := (select w from wanted); {"".join(f"w{n} int[] := w0; " for n in range(1, 8))}
        begin perform from t where {test} for share; end $$""")
    pid = cluster.nodes("writer")[0]["pid"]

    def peak() -> int:
        return int(open(f"/proc/{pid}/status").read().split("VmHWM:")[1].split()[0]) // 1024

    before = peak()
    answers: list[str] = []
    threads = [
        threading.Thread(target=lambda c: answers.append(str(c("set statement_timeout = '20s'; select search()"))), args=(cluster.session(),)) for _ in range(8)
    ]
    for thread in threads:
        thread.start()
    for thread in threads:
        thread.join()
    growth = peak() - before
verdict(growth > 3 * BUDGET, f"the writer grew by {growth} MB with a budget of {BUDGET} MB; answers {sorted(answers)}")
