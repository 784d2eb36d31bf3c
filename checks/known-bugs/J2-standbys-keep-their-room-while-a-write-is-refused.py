""""Standbys take only spare room, and are dropped before a write would be refused" (docs/operations.md).

Nine disks of 200 MB hold a table of 100 MB, with `--standbys always`. An INSERT of 40 MB is refused with 53100, again and
again, while most standbys stay. The control has no standbys, and takes the same INSERT on the same disks.
"""
import time

from rig import Answer, args, verdict
from storage_rig import SmallDisks, noise, own_mounts, within

own_mounts()
with SmallDisks(200, storage_nodes=9, groups=12, journal_mb=8, standbys="zone-out" if args.control else "always") as cluster:
    sql = cluster.session()
    sql.must("create table t (id int primary key, pad bytea)")

    def insert(first: int, rows: int) -> Answer:
        return sql(f"insert into t select g, {noise('g', 16)} from generate_series({first}, {first + rows - 1}) g")

    for first in range(0, 190_000, 5000):
        assert insert(first, 5000) == "ok"
    within(20, lambda: (it := cluster.status()["standbys"])["total"] == it["ready"])
    time.sleep(5)
    before, used = cluster.status()["standbys"], cluster.used_mb()
    answers: list[Answer] = []
    while len(answers) < 6 and "ok" not in answers:
        answers.append(insert(200_000, 75_000))
        time.sleep(4)
    status = cluster.status()
    verdict(
        "ok" not in answers,
        f"the INSERT got {answers}; standbys {before}, then {status['standbys']}; {status['health']}; MB used of 200: {used}",
    )
