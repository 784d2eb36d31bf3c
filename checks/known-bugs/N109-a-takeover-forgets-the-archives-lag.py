"""docs/runbook.md: ArchiveBehind fires while the backup lacks recent commits.

A writer that takes over while the object store is down counts the lag from zero. The control has no switchover.
"""
from backups_rig import S3
from operator_rig import Fleet
from rig import args, until, verdict

with S3() as store, Fleet(groups=4, archive=store.url) as fleet:
    def lag() -> float:
        return fleet.metrics(fleet.writer()).get("archive_lag_milliseconds", 0)

    sql = fleet.session()
    sql.must("CREATE TABLE t (id int)")
    assert fleet.archived(sql)
    store.hook = lambda *_: (503, b"")
    sql.must("INSERT INTO t VALUES (1)")
    assert until(lambda: lag() > 25_000, 60, 1)
    assert args.control or fleet.call("switchover").returncode == 0
    verdict(not until(lambda: lag() > 25_000, 10), f"a commit has waited over 25 s for the archive, and the lag is {lag()} ms")
