"""Promised (docs/sql-differences.md, Catalogs): a view's text is shown as written, and "Either form means the same".
After ADD COLUMN on its table, a SELECT * view is dumped over a subquery. PostgreSQL refuses the one WITH CHECK OPTION,
and restores the other as read-only. The control adds no column."""
import subprocess

from rig import Cluster, Postgres, args, verdict

with Cluster() as ours, Postgres() as pg:
    s = ours.session()
    s.must("""create table t(id int primary key, a int); create view plain as select * from t;
        create view checked as select * from t where a > 0 with check option""")
    if not args.control:
        s.must("alter table t add b int")
    dump = subprocess.run([f"{pg.bin}/pg_dump", "-O", ours.dsn], capture_output=True, text=True, check=True).stdout
    errors = subprocess.run([f"{pg.bin}/psql", "-Xq", pg.dsn], input=dump, capture_output=True, text=True).stderr
    p = pg.session()
    got = [p("insert into plain values (1, 1)"), p("insert into checked values (2, 1)")]
verdict(got != ["ok", "ok"], f"inserts through the restored views: {got} {errors[:90]!r}")
