#!/usr/bin/env python3
"""Shows on a real cluster's files that storage copes with large segments, and prints a line for each drill.

The volume has a few large groups on nine nodes, and its third zone is stopped, as in rebuild.py. The drills
are copies that lose a source or their own node, a bad block, a restart during a pass of the scrubber, a long
merge, and dropped tables. The table's contents are checked through the new copies.
"""

import argparse
import hashlib
import os
import signal
import sys
import tempfile
import time
from collections.abc import Callable
from pathlib import Path
from typing import TypeVar

from cluster_rig import Json
from rebuild import LOADERS, Cluster, donated, fill, total

PATIENCE_SECONDS = 180
KEPT_TABLES = LOADERS // 2
COPIED = 'storage_written_bytes_total{by="copy"}'
DIGEST = " UNION ALL ".join(f"SELECT count(*), sum(get_byte(weight, 500)) FROM ballast_{it}" for it in range(LOADERS))

Found = TypeVar("Found")


def until(what: str, check: Callable[[], Found | None]) -> Found:
    deadline = time.time() + PATIENCE_SECONDS
    while not (found := check()):
        if time.time() > deadline:
            sys.exit(f"waited in vain: {what}")
        time.sleep(0.01)
    return found


def restart(cluster: Cluster, node: Json) -> Json:
    """Kills the node, and gives its entry once it is back."""
    cluster.kill([node])
    until("the node ends", lambda: not any(it["name"] == node["name"] and it["pid"] for it in cluster.status()["nodes"]))
    cluster.start([node])
    return until("the node is back", lambda: next((it for it in cluster.storage("ab") if it["name"] == node["name"]), None))


def merge_beside_a_long_merge(cluster: Cluster) -> None:
    """Drops some tables, which makes every segment due for a rewrite, and meanwhile keeps flushes coming."""
    node = max(cluster.storage("b"), key=lambda node: node["segments"])

    def made(size: str) -> float:
        return total([node], f'storage_merges_total{{size="{size}"}}')

    def churn() -> str:
        return cluster.sql("UPDATE churn SET hash = md5(hash)")

    cluster.sql("CREATE TABLE churn AS SELECT g AS id, md5(g::text) AS hash FROM generate_series(1, 20000) g")
    cluster.sql("DROP TABLE " + ", ".join(f"ballast_{it}" for it in range(KEPT_TABLES, LOADERS)))
    until("a long merge begins", lambda: churn() or total([node], "storage_long_merges"))
    began, short, long, depth = time.time(), made("short"), made("long"), 0
    while made("long") == long:
        churn()
        depth = max(depth, total([node], "storage_layers") / node["segments"])
    print(f"a long merge: in its {time.time() - began:.0f} s the node made {made('short') - short:.0f} short ones, "
          f"and had at most {depth:.0f} layers a segment", flush=True)


def copy_through(cluster: Cluster, name: str, fault: Callable[[Json], tuple[str, str]]) -> None:
    """Loses a node, calls `fault` once a third of its bytes have been copied, and waits for a commit."""
    victim, *heirs = sorted(cluster.storage("a"), key=lambda node: -node["segments"])
    others = [node for node in cluster.storage("ab") if node["name"] != victim["name"]]
    live = total([victim], "storage_live_bytes")
    held, copied, given = total(heirs, "storage_live_bytes"), total(heirs, COPIED), donated(others)
    cluster.kill([victim])
    until("a third is copied", lambda: total(heirs, COPIED) - copied > live / 3)
    heir = max(heirs, key=lambda node: total([node], "storage_holes"))
    restarted, remark = fault(heir)
    cluster.sql("INSERT INTO probe VALUES (now())")
    cluster.wait_until_quiet()
    # A node that was restarted counts from zero again.
    shares = [now - then * (node["name"] != restarted) for node, now, then in zip(others, donated(others), given, strict=True)]
    gained = (total(heirs, "storage_live_bytes") - held) / 1e6
    print(f"{name}: {remark}; the sources sent {' + '.join(f'{it:.0f}' for it in shares)} MB "
          f"for {gained:.0f} MB of {victim['segments']} segments", flush=True)
    cluster.wipe([victim])
    cluster.start([victim])
    cluster.wait_until_quiet()


def lose_a_source(cluster: Cluster) -> None:
    def fault(heir: Json) -> tuple[str, str]:
        source = max(cluster.storage("b"), key=lambda node: node["segments"])
        sent = donated([source])[0]
        restart(cluster, source)
        return source["name"], f"{source['name']} was killed, having sent {sent:.0f} MB more than is counted here"

    copy_through(cluster, "a source dies", fault)


def lose_the_learner(cluster: Cluster) -> None:
    def fault(heir: Json) -> tuple[str, str]:
        heir = restart(cluster, heir)
        resumed = until("a copy resumes", lambda: total([heir], "storage_copies_resumed_total"))
        return heir["name"], f"{heir['name']} was killed and took up {resumed:.0f} of its copies"

    copy_through(cluster, "the learner dies", fault)


def mend_a_bad_block(cluster: Cluster) -> Json:
    """Overwrites 64 KiB of a node's oldest large file, which its scrubber reaches first."""
    node = max(cluster.storage("b"), key=lambda node: node["segments"])
    files = sorted(Path(node["data_dir"]).glob("*-layers-*"))
    with open(files[0], "rb", buffering=0) as file:

        def digest() -> bytes:
            return hashlib.sha256(os.pread(file.fileno(), 1 << 20, 0)).digest()

        before = digest()
        for place in Path(node["data_dir"]).glob("*-scrub"):
            place.unlink()
        cluster.do("overwrite", files[0], 4096, 64 << 10)
        node = restart(cluster, node)
        until("the blocks are mended", lambda: digest() == before)
    mended = until("they are counted", lambda: total([node], "storage_mended_blocks_total"))
    print(f"a bad block: {mended:.0f} blocks were mended in place, and {total([node], COPIED):.0f} bytes were copied", flush=True)
    return node


def keep_the_scrubbers_place(cluster: Cluster, node: Json) -> None:
    """The pass began at the restart in the last drill. It saves its place once a minute."""
    place = until("the place is saved", lambda: next(Path(node["data_dir"]).glob("*-scrub"), None))
    done, first = total([node], "storage_scrubbed_bytes_total") / 1e6, sorted(place.parent.glob("*-layers-*"))[0]
    with open(first, "rb", buffering=0) as file:
        sound = os.pread(file.fileno(), 4096, 4096)
        cluster.do("overwrite", first, 4096, 4096)
        node = restart(cluster, node)
        until("it scrubs again", lambda: total([node], "storage_scrubbed_bytes_total") > 8e6)
        went_on = os.pread(file.fileno(), 4096, 4096) != sound
    print(f"the scrubber: restarted after {done:.0f} MB, it {'went on' if went_on else 'BEGAN AGAIN'}", flush=True)


def drop_the_tables(cluster: Cluster) -> None:
    def used() -> int:
        return sum(path.stat().st_size for node in cluster.storage("ab") for path in Path(node["data_dir"]).glob("*-layers-*") if path.exists())

    def is_freed() -> bool:
        time.sleep(1)
        return used() < before / 10

    before, began = used(), time.time()
    cluster.sql("DROP TABLE " + ", ".join(f"ballast_{it}" for it in range(KEPT_TABLES)))
    until("the disk is freed", is_freed)
    print(f"dropped data: {before / 1e6:.0f} MB of files fell to {used() / 1e6:.0f} in {time.time() - began:.0f} s", flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--binary", default="target/release/ledgerline")
    parser.add_argument("--mb", type=int, default=4000, help="the volume's size; the disk needs about eight times this")
    parser.add_argument("--port", type=int, default=5440)
    args = parser.parse_args()
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    with tempfile.TemporaryDirectory(prefix="ledgerline-drills-") as folder:
        with Cluster(args, folder, "--groups 3 --journal-mb 32") as cluster:
            cluster.kill(cluster.storage("c"))
            fill(cluster, args.mb)
            cluster.wait_until_quiet()
            expected = cluster.sql(DIGEST)
            lose_a_source(cluster)
            lose_the_learner(cluster)
            if cluster.sql(DIGEST) != expected:
                sys.exit("the tables have changed")
            keep_the_scrubbers_place(cluster, mend_a_bad_block(cluster))
            merge_beside_a_long_merge(cluster)
            drop_the_tables(cluster)


if __name__ == "__main__":
    main()
