"""The brief: never lose data that was confirmed as saved. docs/promises.md: commits that a restore has lost raise an alarm.

A whole site is put back to a copy, and started while the object store answers 503. After 10 s it opens without commits that the
archive has. When the store is back, `status` says healthy, and nothing reports the loss. In the control the store answers, and vetoes.
"""

import time

from backups_rig import S3
from operator_rig import Fleet
from rig import args, verdict

with S3() as store, Fleet(databases=1, groups=4, archive=store.url) as fleet:
    everything = ["etcd", *fleet.names("storage")]
    sql = fleet.session()
    sql.must("CREATE TABLE t (id int PRIMARY KEY); INSERT INTO t VALUES (0)")
    assert fleet.archived(sql)
    fleet.shut_down()
    fleet.save("copy", *everything)
    fleet.start_all()
    assert fleet.writable(30)
    sql = fleet.session()
    sql.must("INSERT INTO t SELECT generate_series(1, 100)")
    assert fleet.archived(sql)
    fleet.shut_down()
    fleet.put_back("copy", *everything)
    fleet.reboot(*fleet.names("storage"))
    if not args.control:
        store.hook = lambda *_: (503, b"<Error><Code>ServiceUnavailable</Code></Error>")
    fleet.start_all()
    if not fleet.writable(25):
        verdict(False, f"the volume stays closed: {fleet.problems()[0]}")
    store.hook = None
    rows = fleet.session().must("SELECT count(*) FROM t")[0][0]
    fleet.healthy(30)
    time.sleep(5)
    status = fleet.status()
    verdict(
        rows < 101 and status["health"] == "healthy",
        f"{rows} of 101 acknowledged and archived rows; with the store back, status is {status['health']}, problems {status['problems']}",
    )
