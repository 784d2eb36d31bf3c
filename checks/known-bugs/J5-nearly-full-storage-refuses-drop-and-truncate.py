"""On nearly full disks, DROP and TRUNCATE are refused "never, in a transaction that does little else" (docs/runbook.md, DiskFull).
They are the runbook's way to get room back, and `status` says "TRUNCATE and DROP still work".

A table of 1,461 daily partitions, with two indexes beside its key, has filled the disks. A lone TRUNCATE of it, and a lone
DROP TABLE, each fail with 53100, three times in a row. The control has 30 partitions.
"""
import time

from rig import args, verdict
from storage_rig import SmallDisks, noise, own_mounts

own_mounts()
days = 30 if args.control else 1461
with SmallDisks(400, groups=4, journal_mb=96) as cluster:
    sql = cluster.session()
    sql.must("create table rides (day int, id int, rider int, fare int, pad bytea, primary key (day, id)) partition by list (day)")
    sql.must("create index on rides (rider); create index on rides (fare)")
    sql.must(f"""do $$ begin for day in 0..{days - 1} loop
        execute format('create table rides_%s partition of rides for values in (%s)', day, day); end loop; end $$""")
    first = 0

    def fill() -> None:
        global first
        for rows in (5000, 500, 50, 0, 50):
            time.sleep(0 if rows else 3)
            def series(first: int, rows: int) -> str:
                return f"generate_series({first}, {first + rows - 1})"
            while rows and (answer := sql(f"insert into rides select g / 500 % {days}, g, g, g, {noise('g', 16)} from {series(first, rows)} g")) == "ok":
                first += rows
        assert answer == "53100", answer

    answers = {}
    for statement in ("truncate rides", "drop table rides"):
        fill()
        answers[statement] = [sql(statement)]
        while len(answers[statement]) < 3 and "ok" not in answers[statement]:
            time.sleep(3)
            answers[statement].append(sql(statement))
    verdict(any(it != ["ok"] for it in answers.values()), f"{answers}; MB used of 400: {cluster.used_mb()}")
