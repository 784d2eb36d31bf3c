"""Promised (docs/backups.md): a restored volume's groups are "As many, and as large, as the old volume's".
A volume grows from four groups under one writer. Its restored copy lacks those that had been added and not yet written to.
In the control it has its groups before it is written to."""

from backups_rig import Scratch, until
from rig import args, verdict

with Scratch() as scratch:
    url = f"file://{scratch.archive}"
    original, copy = scratch.site("original"), scratch.site("copy")
    original.create(f"--archive={url}", "--group-mb=1", groups=32 if args.control else 4)
    session = original.session()
    session.must(f"CREATE TABLE t AS SELECT n, md5(n::text) FROM generate_series(1, {1000 if args.control else 200000}) n")
    assert until(lambda: original.status()["groups"]["total"] >= 28, 20)
    before = original.status()["groups"]["total"]
    session.must("INSERT INTO t VALUES (0, '')")
    assert original.archived(session) and copy.restore(url).returncode == 0
    until(lambda: copy.status()["groups"]["total"] >= before, 10)
    after = copy.status()["groups"]["total"]
verdict(after < before, f"the original had {before} groups, and the restored volume has {after}")
