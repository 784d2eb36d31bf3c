"""Expected (W3003's fix): `up` waits up to 5 s for the archive, so that `status` is healthy when it returns.

Happens: with no replica to wait for, `up` returns sooner, and `status` says degraded for about a second.

Control: the cluster has no archive.
"""
import time

from backups_rig import Scratch
from rig import args, verdict

for _ in range(4):
    with Scratch() as scratch:
        began = time.monotonic()
        live = scratch.site("live").create(*([] if args.control else ["--archive", scratch.url]), groups=2)
        took, status = time.monotonic() - began, live.status()
        if took < 5 and "archive" in str(status["problems"]):
            verdict(True, f"up took {took:.1f} s, and left it {status['health']}: {status['problems'][0]['what']}")
assert status["health"] == "healthy", "the machine is too slow to tell"
verdict(False, f"healthy after {took:.1f} s")
