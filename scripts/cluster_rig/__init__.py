"""Clusters of real processes, for the checks in checks/ and the measurements in scripts/. README.md says which class to use."""

from cluster_rig.cluster import Cluster, Json, LocalCluster, Program, flags
from cluster_rig.config import etcd_command, node_table
from cluster_rig.monitoring import metrics, series
from cluster_rig.networked import Networked, enter_own_namespaces
from cluster_rig.ports import Ports
from cluster_rig.postgres import Postgres
from cluster_rig.processes import ROOT, Children, Failure, output, shell
from cluster_rig.testbed import Testbed
from cluster_rig.waiting import sleep_until, until
from cluster_rig.watched import Watched

__all__ = [
    "ROOT", "Children", "Cluster", "Failure", "Json", "LocalCluster", "Networked", "Ports", "Postgres", "Program", "Testbed", "Watched",
    "enter_own_namespaces", "etcd_command", "flags", "metrics", "node_table", "output", "series", "shell", "sleep_until", "until",
]
