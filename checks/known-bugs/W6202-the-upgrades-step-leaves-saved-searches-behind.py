"""Promised (CHANGELOG.md, step 4): searches that miss words after the upgrade are mended by computing "each stored `tsvector` again".

Happens: a stored `tsquery` has 0.2.0's lexemes too. It matches until that step is taken, and misses from then on, while `verify` passes.
The control makes the volume with this release. It needs $LEDGERLINE_0_2_0.
"""

import os

from backups_rig import Scratch
from rig import args, verdict

MATCHES = "SELECT count(*) FROM notes JOIN alerts ON words @@ query"

with Scratch() as scratch:
    live = scratch.site("live")
    live.binary = args.binary if args.control else os.environ["LEDGERLINE_0_2_0"]
    live.create().session().must("""CREATE TABLE notes (body text, words tsvector GENERATED ALWAYS AS (to_tsvector('russian', body)) STORED);
        CREATE TABLE alerts (query tsquery); INSERT INTO notes VALUES ('счёт'); INSERT INTO alerts VALUES (to_tsquery('russian', 'счёт'))""")
    assert live.session()(MATCHES) == [(1,)]
    live.down()
    live.binary = args.binary
    assert live.up().returncode == 0
    live.session().must("UPDATE notes SET body = body")
    assert live.call("verify").returncode == 0
    [(matches,)] = live.session().must(MATCHES)
verdict(matches != 1, f"the saved search finds {matches} of 1 notes")
