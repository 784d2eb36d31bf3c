"""Promised: `import --check` "lists what would be refused", and the next call moves the database in. Only a value past a limit
shows later (docs/replication.md).

Happens: the source has a CHECK that was added NOT VALID, since some old rows break it. pg_dump adds such a check after the rows.
The import adds it before them, so the copy fails with 23514 for ever, although --check found nothing.

Control: no old row breaks the check.
"""
from rig import Cluster, args, verdict
from streams_rig import last_error, run_import, source

with Cluster() as cluster, source() as postgres:
    postgres.session().must(f"""CREATE TABLE charges (id int PRIMARY KEY, cents int); INSERT INTO charges VALUES (1, {int(args.control)}), (2, 500);
        ALTER TABLE charges ADD CHECK (cents > 0) NOT VALID""")
    checked, said = run_import(cluster, postgres, "--check")
    if checked != 0:
        verdict(False, f"--check refuses it: {said}")
    code, _ = run_import(cluster, postgres, seconds=45)
    error = last_error(cluster.session())
    assert code == 0 or error
    verdict(code != 0, f"--check: {said!r}; the import gave {code}; last_error {error}")
