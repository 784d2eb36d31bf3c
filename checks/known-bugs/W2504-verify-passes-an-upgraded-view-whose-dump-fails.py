"""Promised (docs/verify.md): `bad_definition` names a view or check that "could not be created as it stands, so its dump would not restore". The
changelog's step 3 relies on that.

Happens: 0.2.0 stores a view that casts a row to another table's type, made with LIKE. It works after the upgrade, and `verify` passes.
But its dump no longer restores. The control restarts on 0.2.0. It needs $LEDGERLINE_0_2_0 and $PG18BIN.
"""

import os

from rig import Cluster, args, finish, verdict
from streams_rig import conninfo

tested, args.binary, programs = args.binary, os.environ["LEDGERLINE_0_2_0"], os.environ["PG18BIN"]
with Cluster(replicas=0) as cluster:
    cluster.session().must("""
        CREATE TABLE rides (id int, fare int);
        CREATE TABLE old_rides (LIKE rides); INSERT INTO old_rides VALUES (1, 7);
        CREATE VIEW all_rides AS SELECT r FROM rides r UNION ALL SELECT o::rides FROM old_rides o""")
    cluster.call("down")
    args.binary = args.binary if args.control else tested
    assert cluster.call("up", "--detach").returncode == 0
    if "bad_definition" in (verified := cluster.call("verify")).stdout:
        verdict(False, verified.stdout)
    cluster.session().must("CREATE DATABASE copy")
    assert finish([f"{programs}/pg_dump", cluster.dsn, "-f", f"{cluster.dir}/dump"], 60).returncode == 0
    errors = finish([f"{programs}/psql", "-Xq", conninfo(cluster.dsn, dbname="copy"), "-f", f"{cluster.dir}/dump"], 60).stderr
    got = cluster.session(dbname="copy")("SELECT (r).fare FROM all_rides")
verdict(got != [(7,)], f"verify exits with {verified.returncode}; the restored view gives {got}; {' '.join(errors.partition('ERROR')[2].split())[:60]}")
