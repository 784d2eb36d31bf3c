"""Promised (docs/sql-limits.md, Sizes): all definitions take at most 256 MB, and then only a superuser can add to them. Every
node holds them in memory, uncharged. The bound is counted for each database alone, and CREATE DATABASE does not look at it. A role
with CREATEDB stores 200 MB of comments and copies them seven times. Any DROP ROLE then loads them all, for good. The control makes
its databases from the empty template."""
from rig import Cluster, Json, args, verdict
from stress_rig import watched

with Cluster(replicas=0) as cluster:
    admin = cluster.session()
    admin.must("create role tenant login createdb password 'tenant'; create role bystander")
    login: Json = dict(user="tenant", password="tenant")
    tenant = cluster.session(**login)
    tenant.must("create database model")
    inside = cluster.session(dbname="model", **login)
    for n in range(20):
        inside.must(f"create table t{n}(); comment on table t{n} is '{'x' * 10_000_000}'")
    inside.link.close()
    copies = [tenant(f"create database copy{n} template {'template0' if args.control else 'model'}") for n in range(7)]
    seen = watched(cluster, lambda: admin("drop role bystander"), most_mb=3000)
verdict(seen.growth > 3 * 256, f"{copies.count('ok')} of 7 copies were made; DROP ROLE of another role: {seen.text}")
