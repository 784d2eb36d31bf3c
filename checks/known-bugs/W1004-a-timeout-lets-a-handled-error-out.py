"""An error that a handler names must be caught, or give way to 57014 when the statement times out. It must not reach the client."""
from collections import Counter

from rig import Cluster, args, verdict

BLOCK = "DO $$ BEGIN FOR i IN 1..400 LOOP BEGIN PERFORM 1 / (random() * 0)::int; EXCEPTION WHEN division_by_zero THEN NULL; END; END LOOP; END $$"
with Cluster(threads=2) as c:
    s = c.session()
    s.must(f"SET statement_timeout = {0 if args.control else 1}")
    answers = Counter(str(s(BLOCK)) for _ in range(100 if args.control else 20000))
    verdict(answers["22012"], dict(answers))
