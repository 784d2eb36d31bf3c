"""docs/backups.md: a read-only restore serves the volume as it was.

Nothing holds its objects, so the live cluster deletes them once they pass the retention. The control has a longer retention.
It takes up to 1100 s, as the first base and the first collection come on fixed timers.
"""
from backups_rig import Scratch
from rig import args, until, verdict
from storage_rig import noise

with Scratch() as scratch:
    live, past = scratch.site("live"), scratch.site("past")
    live.create(f"--archive={scratch.url}", f"--archive-retention={'1d' if args.control else '60s'}", groups=1)
    sql = live.session()
    sql.must(f"CREATE TABLE t AS SELECT {noise('g', 16)} FROM generate_series(1, 20000) g")
    lsn = sql.must("SHOW ledgerline.lsn")[0][0]
    assert live.archived(sql)
    assert past.call("restore", "--from", scratch.url, f"--port={past.port}", "--read-only", "--cache-mb=2", f"--to-lsn={lsn}").returncode == 0
    reader = past.session()
    sql.must(f"DROP TABLE t; CREATE TABLE filler AS SELECT {noise('-g', 16)} FROM generate_series(1, 90000) g")
    probe = scratch.site("probe")

    def has_expired() -> bool:
        sql.must("INSERT INTO filler VALUES ('')")
        probe.delete()
        return probe.restore(scratch.url, f"--to-lsn={lsn}", read_only=True).returncode != 0

    is_gone = until(has_expired, 800, 15)
    answer = reader("SELECT count(*) FROM t")
    verdict(answer != [(20000,)], f"its moment has expired: {is_gone}; it gives {answer}")
