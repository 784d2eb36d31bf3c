"""Promised (docs/backups.md): another maker's store will do if it honours `If-None-Match` and lists what has just been put.

Happens: ListObjectsV2 ends when `IsTruncated` is false. Ledgerline never reads that field, and goes on while there is any
`NextContinuationToken` element. On a store that leaves that element empty on the last page, every listing starts again for ever,
with no pause, no error and growing memory: nothing is archived, and `backups` and `restore` never return.
The control leaves the empty element out.
"""

from backups_rig import S3, Scratch, run
from rig import args, verdict

with S3() as store, Scratch() as scratch:
    live = scratch.site("live").create("--archive", store.url)
    live.session().must("CREATE TABLE payments AS SELECT 1 AS id")
    assert not live.down().stderr
    store.last_token, store.lists = "" if args.control else "<NextContinuationToken></NextContinuationToken>", 0
    done = run("backups", "--from", store.url, timeout=15)
    verdict(
        done.returncode != 0,
        f"`backups` {'did not end in 15 s' if done.returncode is None else f'exited with {done.returncode}'}, after {store.lists} listings {done.said}",
    )
