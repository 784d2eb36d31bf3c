"""A copy of a cluster's disks that keeps the original's keys archives its own commits in the original's timeline.

With --control the copy is given new keys, as the manual asks.
"""

import shutil

from known_rig import Sites
from rig import args, until, verdict

with Sites() as (original, copy):
    original.create().session().must("CREATE TABLE fares (id int PRIMARY KEY)")
    original.run("down")
    shutil.copytree(original.dir, copy.dir, dirs_exist_ok=True, ignore=shutil.ignore_patterns("run"))
    if args.control:
        for key in [*copy.dir.glob("secrets/ca.*"), *copy.dir.glob("secrets/node.*")]:
            key.unlink()

    def timelines() -> set[str]:
        return {str(terms.parent.relative_to(original.archive)) for terms in original.archive.rglob("terms")}

    before = timelines()
    assert before, list(original.archive.rglob("*"))
    copy.run("up", "--detach", "--port", args.port + 33)
    copy.session().must("INSERT INTO fares VALUES (1)")
    has_its_own = until(lambda: timelines() != before, 15)
    verdict(not has_its_own, f"the archive had the timelines {before}, and has {timelines()} once the copy has run")
