"""Promised (README): a statement gives an answer that PostgreSQL's manual allows, or an error.

What happens: 62 tables of ten rows, joined in a chain by their primary keys with one key given, do not give their one row in 20 s.
The control joins 30.
"""
import random

from rig import Cluster, args, verdict

count, draw = 30 if args.control else 62, random.Random(1)
with Cluster() as cluster:
    sql = cluster.session()
    for n in range(count):
        sql.must(f"CREATE TABLE step{n} (id{n} int PRIMARY KEY, next{n} int, name{n} varchar(40))")
        sql.must(f"INSERT INTO step{n} SELECT g, (g + {n}) % 10 + 1, 'row ' || g FROM generate_series(1, 10) g")
    sql.must("SET statement_timeout = '20s'")
    for attempt in range(20):
        chain = draw.sample(range(count), count)
        conditions = [f"next{a} = id{b}" for a, b in zip(chain, chain[1:], strict=False)] + [f"id{chain[0]} = 5"]
        tables = ", ".join(f"step{n}" for n in draw.sample(chain, count))
        names = ", ".join(f"name{n}" for n in chain)
        answer = sql(f"SELECT {names} FROM {tables} WHERE {' AND '.join(draw.sample(conditions, count))}")
        if not isinstance(answer, list) or len(answer) != 1:
            verdict(True, f"order {attempt} of {count} tables gave {answer} in place of one row")
verdict(False, f"20 orders of {count} tables each gave one row")
