"""Promised (docs/promises.md): "After a reboot of most storage, a silent [archive] keeps the volume shut until `overrule-archive`".

Happens: the operator's word names only an LSN, and is kept for good. A site is opened by it, and copied before its next commit. When that copy
is put back while the store is away, the old word opens it, without the later commits that the archive has. The control commits before the copy.
"""

import re

from backups_rig import S3
from operator_rig import Fleet
from rig import args, until, verdict

with S3() as store, Fleet(databases=1, groups=2, archive=store.url) as fleet:
    everything = ["etcd", *fleet.names("storage")]

    def boot_without_the_store() -> list[str]:
        """Returns the position to overrule, unless the volume opens."""
        store.hook = lambda *_: (503, b"")
        fleet.reboot(*fleet.names())
        fleet.start_all()
        assert until(lambda: (status := fleet.status()).get("writable") or "overrule-archive" in str(status), 60)
        return re.findall(r"overrule-archive ([^\s`]+)", str(fleet.problems()))

    sql = fleet.session()
    sql.must("CREATE TABLE t (id int)")
    assert fleet.archived(sql)
    fleet.shut_down()
    assert fleet.call("overrule-archive", boot_without_the_store()[0]).returncode == 0 and fleet.writable(30)
    store.hook = None
    if args.control:
        fleet.session().must("CREATE TABLE other (id int)")
    fleet.shut_down()
    fleet.save("copy", *everything)
    fleet.start_all()
    assert fleet.writable(30)
    sql = fleet.session()
    sql.must("INSERT INTO t VALUES (1)")
    assert fleet.archived(sql)
    fleet.shut_down()
    fleet.put_back("copy", *everything)
    if boot_without_the_store():
        verdict(False, "the volume stays closed")
    verdict(True, f"the volume opened unasked, with {fleet.session()('TABLE t')} of [(1,)]")
