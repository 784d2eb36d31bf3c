"""Promised: `import` refuses what would harm those who already use the database, and `--check` lists it (docs/replication.md).

Happens: the time zone and the order of dates in the source's postgresql.conf are stored for a database that has other tables, without a
word. Its clients' statements then store another day and another moment, also after `--abort`.

Control: the source's server has Ledgerline's defaults.
"""
from rig import Cluster, args, verdict
from streams_rig import run_import, source, start_import

SETTINGS = {} if args.control else {"timezone": "Europe/Berlin", "datestyle": "iso, dmy"}
CHARGE = "INSERT INTO charges VALUES ('03/04/2027', '2027-01-01 00:00') RETURNING day::text, (at AT TIME ZONE 'UTC')::text"

with Cluster(replicas=0) as cluster, source(**SETTINGS) as postgres:
    before = cluster.session().must(f"CREATE TABLE charges (day date, at timestamptz); {CHARGE}")
    postgres.session().must("CREATE TABLE stations (id int PRIMARY KEY)")
    said = "".join(start_import(cluster, postgres, *flags).communicate()[0] for flags in (["--check"], []))
    run_import(cluster, postgres, "--abort")
    after = cluster.session().must(CHARGE)
verdict(before != after and "timezone" not in said.lower(), f"the insert stored {before}, and now stores {after}; import said {said!r}")
