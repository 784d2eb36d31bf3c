"""docs/cli.md: `accept-tear` opens a torn volume "so that it can be dumped". The runbook's next step is "dump what can be read".

Two of twelve folders are copied later than the rest, while only `payments` changes. After `accept-tear`, `riders` is sound, but pg_dump
cannot dump it, or even the schema: its first query reads pg_class.relpages, which walks the damaged table. The control copies at one moment.
Which pages are torn is chance, so it makes up to four tries.
"""

import os
import re
import subprocess
import time

from operator_rig import Fleet
from rig import args, verdict

for attempt in range(1, 2 if args.control else 5):
    with Fleet(databases=1, stores=12) as fleet:
        stores, sql = fleet.names("storage"), fleet.session()
        sql.must("CREATE TABLE riders AS SELECT generate_series(1, 100) AS id")
        sql.must("CREATE TABLE payments (id int PRIMARY KEY, pad text); INSERT INTO payments SELECT g, repeat('x', 200) FROM generate_series(1, 1000) g")
        time.sleep(2)
        fleet.stop("etcd")
        fleet.save("copy", "etcd", *stores)
        for i in range(1, 31):
            sql.must(f"INSERT INTO payments SELECT {1000 * i} + g, repeat('y', 200) FROM generate_series(1, 200) g")
        time.sleep(1)
        if not args.control:
            fleet.save("copy", *stores[-2:])
        fleet.stop(*fleet.children)
        fleet.put_back("copy", "etcd", *stores)
        fleet.reboot(*stores)
        fleet.start_all()
        for _ in range(5):
            if not fleet.writable(3) and (advice := re.search(r"`ledgerline (accept-tear [^`]*)`", str(fleet.problems()))):
                fleet.call(*advice[1].split())
        sql = fleet.session()
        assert sql.must("SELECT count(*) FROM riders") == [(100,)] and fleet.call("verify", "--table=riders").returncode == 0

        def dump(flag: str) -> subprocess.CompletedProcess[str]:
            return subprocess.run([f"{os.environ['PGBIN']}/pg_dump", flag, fleet.status()["dsn"]], capture_output=True, text=True, timeout=30)

        failures = {
            flag: done.stderr.splitlines()[0] for flag in ("--table=riders", "--exclude-table=payments", "--schema-only") if (done := dump(flag)).returncode
        }
        if failures:
            verdict(
                True,
                f"try {attempt}: {failures}; relname: {sql('SELECT count(relname) FROM pg_class')}, relpages: {sql('SELECT sum(relpages) FROM pg_class')}; "
        f"DROP TABLE payments: {sql('DROP TABLE payments')}",
            )
verdict(False, "the sound table and the schema can be dumped")
