"""Promised (docs/replication.md): "A restored volume's slots are lost", and (docs/backups.md) its temporary tables are gone.
`restore --read-only` shows the original's slot as `reserved`, and a temporary table of one of its sessions. The control is a whole restore."""

from backups_rig import Scratch, until
from rig import args, verdict

LEFT = """SELECT 'slot ' || wal_status FROM pg_replication_slots WHERE wal_status <> 'lost'
          UNION ALL SELECT 'table ' || relname FROM pg_class WHERE relpersistence = 't'"""

with Scratch() as scratch:
    url = f"file://{scratch.archive}"
    original, copy = scratch.site("original"), scratch.site("copy")
    original.create(f"--archive={url}")
    session = original.session()
    session.must("SELECT pg_create_logical_replication_slot('feed', 'pgoutput')")
    session.must("CREATE TEMP TABLE draft (id int)")
    assert original.archived(session) and copy.restore(url, read_only=not args.control).returncode == 0
    restored = copy.session()
    until(lambda: not restored.must(LEFT), 10)
    left = restored.must(LEFT)
verdict(left, f"the restored volume shows {left}")
