"""DISTINCT takes two anonymous records for different if their fields are equal but differ in type. PostgreSQL fails with 42804."""
from rig import *

with Cluster(replicas=0) as cluster:
    answer = cluster.session()("select count(distinct r) from (select row(1) as r union all select row(1.0)) s")
verdict(answer == [(2,)], f"{answer}, where PostgreSQL fails with 42804")
