"""Promised (docs/operations.md): "The rules here protect the volume when disks or machines are copied all the same". docs/backups.md: "Two
histories never share a timeline".

Happens: the disks of an idle, running site are copied, and started with new keys and an etcd of their own, under the same `etcd_prefix`.
The original takes the copy for its successor, and backs nothing up any more. At its next failover the copy's commits veto it.
The control gives the copy another prefix.
"""

import shutil
import signal

from backups_rig import S3, run
from operator_rig import Fleet, copy
from rig import args, until, verdict

with S3() as store, Fleet(groups=2, archive=store.url) as live:
    storage, sql = live.names("storage"), live.session()
    sql.must("CREATE TABLE payments AS SELECT 'both' AS made_on")
    assert live.archived(sql)
    args.port += 30
    twin = Fleet(databases=1, groups=2, archive=store.url, etcd_prefix="/copy/" if args.control else None)
    args.port -= 28
    twin.etcd_url = f"http://127.0.0.1:{args.port + 90}"
    twin.settings["etcd"] = [twin.etcd_url]
    try:
        for name in storage:
            live.children[name].send_signal(signal.SIGSTOP)
            copy(live.data(name), twin.data(name))
            live.children[name].send_signal(signal.SIGCONT)
        run("certs", "--out", f"{twin.dir}/secrets")
        shutil.copy(f"{live.dir}/secrets/password", f"{twin.dir}/secrets")
        twin.configure()
        twin.start("etcd")
        assert twin.rebuild().returncode == 0
        twin.start_all()
        assert twin.writable(60), twin.problems()
        other = twin.session()
        other.must("INSERT INTO payments VALUES ('copy')")
        assert twin.archived(other)
    finally:
        twin.__exit__()
    sql.must("INSERT INTO payments VALUES ('original')")
    archived, problem = live.archived(sql), [it["what"] for it in live.problems()]
    live.stop(old := live.writer())
    writable = until(lambda: live.writer() not in ("", old) and live.status()["writable"], 25)
    verdict(not (archived and writable), f"archived: {archived}; writable after a failover: {writable}; {problem}")
