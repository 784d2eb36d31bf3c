"""Promised (docs/sql.md): a statement gives an answer that PostgreSQL's manual allows, or 0A000. A role that may only read a
table replaces an inner view, so that its outer view passes the limit of 1,000 relations. The table's owner, a superuser, can then
neither add a column nor rename one, and the error names no view. The control keeps the outer view within the limit."""
from rig import Cluster, args, verdict


def union(source: str, count: int) -> str:
    return " union all ".join([f"select a from {source}"] * count)
with Cluster(replicas=0) as cluster:
    owner, reader = cluster.session(), cluster.session()
    owner.must("create table t(a int, b int); create role reader; grant select on t to reader; create schema authorization reader")
    reader.must("set role reader")
    reader.must(f"create view inside as select a from t; create view outside as select a from t union all {union('inside', 40)}")
    replaced = reader(f"create or replace view inside as {union('t', 2 if args.control else 40)}")
    answers = [owner("alter table t add c int"), owner("alter table t rename b to d")]
verdict(answers != ["ok", "ok"], f"the reader's replacement: {replaced}; the owner's ADD COLUMN and RENAME: {answers}")
