"""Runs a cluster under load and faults, and leaves the record in --out. Needs root, for namespaces of its own."""

import argparse
import os
import random
import sys
import time
from contextlib import nullcontext
from multiprocessing.process import BaseProcess
from pathlib import Path
from typing import Any

import psycopg

sys.path.append(str(Path(__file__).resolve().parents[2] / "scripts"))
import audits
import standby
import strikes
from clone import Clone
from cluster_rig import enter_own_namespaces
from events import Log
from fleet import Fleet, until
from workload import bursts, canceller, crowd, databases, ddl, definitions, family, keeper, listener, marker, owner, reader, stream, sweeps, transfers, turns
from workload.client import Client, Run, start_all
from workload.schema import fetch

KEEPERS = [f"keeper{i}" for i in range(12)]
# The parent has this many faults behind it when the next one meets the making of a clone.
FAULTS_BEFORE_CLONE = 2


def options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--binary", required=True)
    parser.add_argument("--out", required=True, type=lambda text: Path(text).resolve(), help="a folder that does not exist yet")
    parser.add_argument("--faults", default="plain,empty-meta", help=f"any of {', '.join([*strikes.GROUPS, *strikes.ALL])}")
    parser.add_argument("--first", default="none", help="faults that strike in this order before any is drawn, so that no run lacks them")
    parser.add_argument("--seed", type=int, default=random.randrange(10**6))
    parser.add_argument("--seconds", type=int, default=90)
    parser.add_argument("--stores", type=int, default=6)
    parser.add_argument("--hold", type=float, default=0.6, help="the share of survivable faults that last until a commit succeeds")
    parser.add_argument("--without", default="", help="any of stream,mirror,archive,ddl,cancel")
    parser.add_argument("--transfers", type=int, default=4)
    parser.add_argument("--bursts", type=int, default=3, help="clients that pipeline calls which can be grouped")
    parser.add_argument("--group-calls", choices=["off", "under_load", "always"], help="for every session, in place of the default")
    parser.add_argument("--owners", type=int, default=4)
    parser.add_argument("--crowd", type=int, default=3)
    parser.add_argument("--families", type=int, default=3)
    parser.add_argument("--definitions", type=int, default=0, help="clients that change definitions and read them back on every node")
    parser.add_argument("--persist", action="store_true", help="owners go on from a savepoint after an error of resources")
    parser.add_argument("--keys", type=int, default=1500, help="for each owner and table")
    parser.add_argument("--big", type=float, default=0.25, help="the share of owners' transactions that are large")
    parser.add_argument("--set", action="append", default=[], help="a key of cluster.toml, as in cache_mb=2")
    parser.add_argument("--keep", action="store_true", help="keep the disks and the archive")
    parser.add_argument("--etcd", action="store_true", help="three real members, one in each zone; `etcd` in --faults names their faults")
    parser.add_argument("--disk-mb", type=int, default=0, help="an ext4 for each folder; `disks` in --faults names their faults")
    parser.add_argument("--gateway", action="store_true", help="clients go through one; `gateway` in --faults names its faults")
    parser.add_argument("--standby", action="store_true", help="a standby region is read, and promoted at the end; `standby` in --faults names its faults")
    parser.add_argument("--clone", action="store_true", help="a clone is made during the third fault, and then has clients and faults of its own")
    parser.add_argument("--last-resort", action="store_true", help="for db-3")
    args = parser.parse_args()
    args.without = args.without.split(",")
    args.first, args.faults = ([name for word in words.split(",") for name in strikes.GROUPS.get(word, [word])] for words in (args.first, args.faults))
    named = {*args.first, *args.faults}
    if unknown := named - set(strikes.ALL):
        parser.error(f"no such fault: {', '.join(unknown)}")
    if not args.gateway and named & set(strikes.GATEWAY):
        parser.error("a gateway's faults need --gateway")
    if not args.standby and named & set(strikes.STANDBY):
        parser.error("a standby's faults need --standby")
    if (args.standby or args.clone) and "archive" in args.without:
        parser.error("a standby or a clone needs the archive")
    return args


def cluster_settings(args: argparse.Namespace) -> dict[str, Any]:
    """The cache is small and transactions spill early, so that small loads take the paths of large ones."""
    settings: dict[str, Any] = dict(
        groups=12, cache_mb=4, journal_mb=16, storage_cache_mb=16, threads=3, spill_bytes=65536, client_memory_mb=1024, repair_grace_s=3
    )
    if "archive" not in args.without:
        settings["archive"] = f"file://{args.out}/cluster/data/archive"
    return settings | {key: int(value) if value.isdigit() else value for key, value in (pair.split("=") for pair in args.set)}


def team(args: argparse.Namespace, run: Run, dbs: list[str]) -> list[Client]:
    clients: list[Client] = [
        *(transfers.Transfers(f"transfer{i}", run) for i in range(args.transfers)),
        *(bursts.Bursts(f"burst{i}", run) for i in range(args.bursts)),
        *(bursts.Lookups(f"look-{node}", run, node) for node in dbs if args.bursts),
        *(owner.Owner(f"owner{o}", run, o) for o in range(args.owners)),
        *(turns.Turns(f"turn{i}", run) for i in range(3)),
        *(reader.Reader(f"read-{node}", run, node) for node in [*dbs, "mirror"] if node not in args.without),
        *(reader.Reader(f"long-{node}", run, node, hold=10) for node in dbs),
        *(family.Family(f"family{i}", run, "family") for i in range(args.families)),
        *(crowd.Crowd(f"crowd{i}", run) for i in range(args.crowd)),
        *(definitions.Definitions(f"defs{i}", run, dbs) for i in range(args.definitions)),
        *(sweeps.Sweeper(f"sweeper{o}", run, o) for o in range(sweeps.SWEEPERS)),
        sweeps.Rival("rival", run),
        *(sweeps.Witness(f"witness-{node}", run, node) for node in dbs),
        marker.Marker("marker", run),
        listener.Listener("listener", run),
        ddl.Ddl("ddl", run),
        canceller.Canceller("cancel", run),
        stream.Stream("stream", run),
    ]
    if args.gateway:
        clients += [
            reader.Reader("read-replicas", run, "replicas"),
            reader.Reader("long-replicas", run, "replicas", hold=3),
            bursts.Lookups("steady-looks", run, "replicas"),
            *(bursts.Bursts(f"steady-burst{i}", run) for i in range(2)),
            *(transfers.SteadyTransfers(f"steady{i}", run) for i in range(2)),
            *(keeper.Keeper(name, run, "replicas" if i % 4 == 3 else "writer") for i, name in enumerate(KEEPERS)),
        ]
    if args.standby:
        clients += [reader.Reader(f"{kind}-{node}", run, node, hold) for node in standby.NODES for kind, hold in (("read", 0), ("long", 5))]
    return [client for client in clients if client.name not in args.without]


def strike_and_heal(args: argparse.Namespace, f: Fleet, r: random.Random, run: Run, clone: Clone | None) -> None:
    def writable() -> bool:
        f.start(*f.all)
        return f.status()["writable"]

    end, first, struck = time.monotonic() + args.seconds, list(args.first), 0
    while first or time.monotonic() < end:
        time.sleep(r.uniform(1.5, 4))
        f.record_grouped_calls()
        if first or args.faults:
            strike = strikes.Strike(first.pop(0) if first else r.choice(args.faults), f, r)
            if clone and clone.workers and clone.r.random() < 0.6:
                clone.strike(clone.r.choice(["writer", "writer", "zone", "all"]))
            with clone.being_made(run) if clone and struck == FAULTS_BEFORE_CLONE else nullcontext():
                strike.run(args.hold)
                f.heal()
            struck += 1
            if clone and clone.workers:
                clone.recover()
            if not until(writable, 45):
                f.log.put("stuck", status=f.tool("status").stdout)
                break
            f.log.put("healed")
    if not until(f.healthy, 60):
        f.log.put("unhealthy", status=f.tool("status").stdout)


def stop_clients(f: Fleet, run: Run, workers: dict[str, BaseProcess]) -> None:
    run.stop.value = True
    others = [worker for name, worker in workers.items() if name != "stream"]
    until(lambda: not any(worker.is_alive() for worker in others), 40)
    with psycopg.connect(f.dsns["writer"], autocommit=True) as link:
        if hung := [worker.name for worker in others if worker.exitcode != 0]:
            activity = fetch(link, "SELECT application_name, state, wait_event, pid, pg_blocking_pids(pid), left(query, 200) FROM pg_stat_activity")
            f.log.put("hung", clients=hung, activity=activity)
        link.execute("SET statement_timeout = '20s'; INSERT INTO turns VALUES (-1, -1, '{}', 0)")  # tells the stream's reader that it has everything
    if "stream" in workers and not until(lambda: not workers["stream"].is_alive(), 60):
        f.log.put("hung", clients=["stream"])


def main() -> None:
    args = options()
    enter_own_namespaces()
    args.out.mkdir(parents=True)
    r, log, settings = random.Random(args.seed), Log(args.out, "run"), cluster_settings(args)
    asked = {key: getattr(args, key) for key in ("seed", "without", "group_calls", "standby", "clone")}
    log.put("settings", settings=settings, argv=sys.argv[1:], **asked)
    if args.group_calls:
        os.environ["LEDGERLINE_GROUP_CALLS"] = args.group_calls
    shape = dict(replicas=2, storage_nodes=args.stores, disk_mb=args.disk_mb, last_resort=3 if args.last_resort else 0)
    f = Fleet(args.binary, args.out, settings | shape, args.etcd, log)
    workers: dict[str, BaseProcess] = {}
    clone = Clone(f, random.Random(f"{args.seed}clone")) if args.clone else None
    try:
        f.prepare()
        f.start(*f.all)
        assert until(lambda: f.status()["writable"], 60), f.tool("status")
        databases.create(f.dsns["writer"], args.without)
        for i in range(args.definitions):
            databases.execute(f.dsns["writer"], *definitions.schema(f"defs{i}"))
        if args.gateway:
            f.add_gateway()
            databases.execute(f.dsns["writer"], *keeper.SCHEMA, *map(keeper.role, KEEPERS))
        dsns = f.dsns | f.through_gateway | {"direct": f.dsns["writer"]}
        if args.standby:
            f.standby = standby.Standby("standby", args.binary, args.out, f.memory, log)
            assert until(lambda: (f.status().get("archive") or {}).get("lsn"), 60), "nothing was archived"
            dsns |= f.standby.follow(settings["archive"])
            audits.await_standby(f)
        dsns |= {"family": dsns["writer"] + " dbname=family", "mirror": f.dsns["db-1"] + " dbname=mirror"}
        run = Run(args.out, args.seed, dsns, args.keys, args.big, args.persist)
        workers = start_all(team(args, run, f.dbs))
        strike_and_heal(args, f, r, run, clone)
        stop_clients(f, run, workers)
        audits.nodes(log, f.dsns, f.dbs)
        if "mirror" not in args.without:
            audits.mirror(f)
        f.record_tool(f.tool("verify"))
        if "archive" not in args.without:
            f.record_tool(f.tool("backups", "--verify"))
        if args.standby:
            audits.standby(f)
        log.put("final", epoch=f.status().get("epoch"))
        f.start(*f.all)  # records any node that has exited by itself
        f.kill(*f.all)  # the archive's disk stays mounted
        if clone and clone.workers:
            clone.outlive_parent()
        if "archive" not in args.without:
            audits.restores(f.binary, f.root, log, settings["archive"], r, expires="archive_retention" in settings)
    finally:
        for worker in workers.values():
            worker.kill()
        if f.standby:
            f.standby.discard(args.keep)
        if clone:
            clone.discard(args.keep)
        f.down()
        audits.logs(f)
        if not args.keep:
            f.delete_disks()


if __name__ == "__main__":
    main()
