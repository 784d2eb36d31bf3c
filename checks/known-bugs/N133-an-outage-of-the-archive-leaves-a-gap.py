"""docs/backups.md: a volume can be restored to any moment within the retention.

Once a late archive holds back `snapshot_log_mb` of log, that log is given up, though the disks have room. The control has no outage.
"""
from backups_rig import S3, Scratch
from rig import args, until, verdict
from storage_rig import noise

with S3() as store, Scratch() as scratch:
    live = scratch.site("live").create(f"--archive={store.url}", "--snapshot-log-mb=16")
    sql = live.session()
    sql.must(f"CREATE TABLE t AS SELECT g AS id, {noise('g', 16)} AS body FROM generate_series(1, 2000) g")
    assert live.archived(sql)
    store.hook = None if args.control else lambda *_: (503, b"")
    lsns = []
    for turn in range(1, 80):
        sql.must(f"UPDATE t SET body = {noise(f'id + {turn} * 2000', 16)}")
        lsns.append(sql.must("SHOW ledgerline.lsn")[0][0])
        assert not args.control or live.archived(sql)
    until(lambda: live.status()["archive"]["open_gap"], 20)
    store.hook = None
    assert live.archived(sql, 150)
    done = scratch.site("past").restore(store.url, f"--to-lsn={lsns[5]}", read_only=True)
verdict(done.returncode != 0, f"a restore to a moment of the outage: {done.said}")
