"""Promised (docs/sql-limits.md): a catalog holds about 100,000 tables. Saving any object that mentions a domain, an enum or a
row type copies every other such object, so making n tables takes time in n squared. This times the first and the last 200 of
2,400 tables that each have a domain's column. The control's column is a plain integer."""
import time

from rig import Cluster, args, verdict

with Cluster(replicas=0) as cluster:
    s, times = cluster.session(), []
    s.must("create domain cents as int check (value >= 0); set log_statement = none")
    for n in range(2400):
        began = time.monotonic()
        s.must(f"create table t{n}(id int primary key, note text, amount {'int' if args.control else 'cents'})")
        times.append(time.monotonic() - began)
first, last = (1000 * sorted(part)[100] for part in (times[:200], times[-200:]))
verdict(last > 2.5 * first, f"the median CREATE TABLE took {first:.1f} ms at first and {last:.1f} ms at last; all took {sum(times):.0f} s")
