"""Promised: `--finish` compares "All that the source's catalogs hold, whichever side has changed" (docs/operate/migrate.md).

Happens: each of these changes of the source alone passes, and the two sides then answer otherwise.

Control: the change is one that no name or literal hides, and is refused.
"""
from connectors_rig import Move, server
from rig import Cluster, args, verdict

TABLE = "CREATE TABLE t (id int PRIMARY KEY, q text"
SECOND = "INSERT INTO t VALUES (1, 'a WHERE b'), (2, 'a WHERE c') RETURNING id"
COLLATION = "ci" if args.control else '"C"'
# Each has the schema, the change and a question.
CASES = {
    "member": ("CREATE EXTENSION pgcrypto",
               "CREATE OR REPLACE FUNCTION digest(text, text) RETURNS bytea LANGUAGE sql AS $$ SELECT 'x'::bytea $$" if not args.control
               else "CREATE FUNCTION digest(text) RETURNS bytea LANGUAGE sql AS $$ SELECT 'x'::bytea $$",
               "SELECT length(digest('a', 'md5'))"),
    "keyword": (f"{TABLE} DEFAULT 'json')", f"""ALTER TABLE t ALTER q SET DEFAULT '"{'xml' if args.control else 'json'}"'""",
                "INSERT INTO t VALUES (1) RETURNING q"),
    "literal": (f"{TABLE}); CREATE UNIQUE INDEX u ON t (split_part(q, ' WHERE ', 2))",
                f"DROP INDEX u; CREATE UNIQUE INDEX u ON t (split_part(q, ' {'AND' if args.control else 'WHERE'} ', 1))", SECOND),
    "namesake": (f'{TABLE} COLLATE "C")',
                 f"""CREATE COLLATION public.{COLLATION} (provider = icu, locale = 'und-u-ks-level2', deterministic = false);
                 ALTER TABLE t ALTER q TYPE text COLLATE public.{COLLATION}""", "INSERT INTO t VALUES (1, 'a') RETURNING q = 'A'"),
}

with Cluster(replicas=0) as cluster, server() as postgres:
    passed = {}
    for name, (schema, change, question) in CASES.items():
        move = Move(cluster, postgres, name=name)
        move.source().must(schema)
        move.must()
        with_change = move.source()
        with_change.must(f"{change}; COMMIT")
        with_change.must("BEGIN")
        theirs = with_change(question)
        with_change.must("ROLLBACK")
        if move.run("--finish")[0] != 0:
            move.must("--abort")
        elif (ours := move.ledgerline()(question)) != theirs:
            passed[name] = theirs, ours
    verdict(passed, f"passed, with the source's answer and Ledgerline's: {passed}")
