"""Promised (docs/sql.md): CREATE AGGREGATE works as in PostgreSQL, or fails with 0A000.
With a VARIADIC step it fails with 42883, though the function exists. The control takes a plain array."""
from features_rig import compare
from rig import Answer, Server, args


def aggregate(server: Server) -> Answer:
    s, word = server.session(), "" if args.control else "variadic"
    s.must(f"create function step(int, {word} int[]) returns int language sql as 'select $1 + cardinality($2)'")
    return s(f"""create aggregate items({word} int[]) (sfunc = step, stype = int, initcond = 0);
        select items({'array[x, x]' if args.control else 'x, x'}) from generate_series(1, 3) x""")


compare(aggregate)
