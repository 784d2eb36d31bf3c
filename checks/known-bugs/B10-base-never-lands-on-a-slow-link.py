"""Promised (docs/runbook.md, ArchiveGap): "Storage writes those [bases] by itself". crates/archive/src/objects.rs: each attempt gets twice
as long, so "a slow store is still served".

Happens: the S3 client keeps its library's limit of 30 s for a whole request, and a base goes in pieces of 24 MB. On a link of 750 kB/s
(6 Mbit/s) a piece takes 34 s, so every attempt is cut off, the link stays full, and the volume never has a backup.
The control's link carries 1,000 kB/s.
"""

import os
import time

from backups_rig import S3, Scratch, until
from rig import args, verdict

with S3() as store, Scratch() as scratch:
    first, live = scratch.site("first").create("--archive", scratch.url, groups=1), scratch.site("live")
    sql = first.session()
    sql.must("CREATE EXTENSION pgcrypto; CREATE TABLE receipts AS SELECT gen_random_bytes(1000) FROM generate_series(1, 26000)")
    assert not first.down().stderr
    rate, sent, due = 1_000_000 if args.control else 750_000, [0], [0.0]

    def pace(bytes: int) -> None:
        sent[0] += bytes
        due[0] = max(due[0], time.monotonic() - 0.1) + bytes / rate
        time.sleep(max(0, due[0] - time.monotonic()))

    # A restored volume needs a base of every group, as does one that is given its first archive.
    store.pace = pace
    assert live.restore(scratch.url, "--archive", store.url).returncode == 0
    began = time.monotonic()
    landed = until(lambda: any("/layers/" in key and "-ba-" in key for key in list(store.objects)), int(os.environ.get("WAIT_SECONDS", 150)))
    verdict(
        not landed,
        f"{'a' if landed else 'no'} base of 27 MB after {time.monotonic() - began:.0f} s and {sent[0] >> 20} MB sent; "
        f"the archive is {live.status()['archive']['summary']}",
    )
