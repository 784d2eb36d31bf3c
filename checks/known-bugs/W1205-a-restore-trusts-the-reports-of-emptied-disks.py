"""Promised (docs/backups.md): a restore "returns once a commit would succeed. If the command or any node is killed, run it again".
The command is killed, and the nodes finish fetching. They are stopped, and four lose their folders, as machines with local disks do.
Run again, the command asks for the nodes to be started, but has by then recorded the volume on the word of the old disks' reports.
The new disks fetch nothing, and it waits for ever, saying that recovery "resumes by itself".
In the control the same nodes are started before the command, which then has them fetch again."""

import json
import signal
import time

from backups_rig import S3
from connectors_rig import NewFleet
from operator_rig import Fleet, until
from rig import args, verdict

with S3() as store:
    with Fleet(databases=1, archive=store.url) as old:
        session = old.session()
        session.must("CREATE TABLE t AS SELECT n, md5(n::text) FROM generate_series(1, 50000) n")
        assert old.archived(session)

    with NewFleet(databases=1) as new:
        stores, emptied = new.names("storage"), new.names("storage")[:4]
        new.begin_restore(store.url)
        store.pace = lambda _: time.sleep(1)
        new.start(*stores)
        assert until(lambda: "kvs" in new.etcd("kv/range", key=b"/ledgerline/fetched/store-a1"), 60)
        new.stop("restore")
        store.pace = None
        assert until(lambda: all("restored its segments" in new.log(name) for name in stores), 60)
        new.stop(*stores, how=signal.SIGTERM)
        new.wipe(*emptied)

        def registrations() -> set[str]:
            return {json.dumps(new.etcd("kv/range", key=f"/ledgerline/storage/{name}".encode())["kvs"]) for name in emptied}

        if args.control:
            before = registrations()
            new.start(*stores)
            assert until(lambda: not before & registrations(), 60)
        new.begin_restore(store.url)
        until(lambda: "kvs" in new.etcd("kv/range", key=b"/ledgerline/volume"), 5)
        new.start(*new.names())
        done = new.restored(60) and new.session()("SELECT count(*) FROM t") == [(50000,)]
        said = new.log("restore").strip().splitlines()[-1]
verdict(not done, f"restored: {done}; {said}")
