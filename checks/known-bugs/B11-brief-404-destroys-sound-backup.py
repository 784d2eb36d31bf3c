"""Promised (docs/promises.md): "The archive keeps its retention". docs/backups.md: if an object is missing, "put the object back from the
bucket's versions or its replica, and run the same command again".

Happens: a pack is away for five seconds when its merge comes. The three tries after which it is "lost" take about one second. When it is back,
whole, it is ignored for good: its commit can never be restored, and `backups --verify` fails until the gap expires.
A restart brings the merge on, as 160 s of running would. The control answers 503 for the pack, and not 404.
"""
import time

from backups_rig import S3, Scratch, run, until
from rig import args, verdict

with S3() as store, Scratch() as scratch:
    live, copy = scratch.site("live").create("--archive", store.url, groups=1), scratch.site("copy")
    sql, packs = live.session(), lambda: sorted(key for key in list(store.objects) if "/packs/" in key)
    sql.must("CREATE TABLE payments (id int PRIMARY KEY)")
    time.sleep(4)
    sql.must("INSERT INTO payments VALUES (1)")
    assert live.archived(sql)
    lsn, pack = sql.must("SHOW ledgerline.lsn")[0][0], packs()[-1]
    content = store.objects[pack]
    asked: list[float] = []
    sql.must("DELETE FROM payments")
    assert not live.down().stderr

    def hide(method: str, key: str, query: dict[str, str]) -> tuple[int, bytes] | None:
        if key == pack and method == "GET":
            asked.append(time.monotonic())
            return (503, b"") if args.control else (404, b"<Error><Code>NoSuchKey</Code></Error>")
        return None

    store.hook = hide
    assert live.up().returncode == 0 and until(lambda: asked, 20)
    time.sleep(5)
    store.hook, store.objects[pack] = None, content
    live.down()
    done = copy.restore(store.url, "--to-lsn", lsn, read_only=True)
    verified = run("backups", "--from", store.url, "--verify")
    verdict(done.returncode != 0, f"the pack was asked for {len(asked)} times in {asked[-1] - asked[0]:.1f} s; with it back, --verify exits with"
                                  f" {verified.returncode}, and a restore to {lsn} with {done.returncode} {done.said}")
