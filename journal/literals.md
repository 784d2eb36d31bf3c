# Statements that come with their values written in

**Decision.** Statements that differ only in their literals share a plan. When a statement's shape comes again, the
literals that have differed become parameters, wherever the binder finds that safe.

**Problem.** psycopg 2, Django and pgbench's default mode send each statement as new text. Parsing,
binding and planning a look-up took 17 µs, three times what running it took
([event loops](connection-threads.md)). psycopg 3 declares a parameter `smallint` or `bigint` by its
value, which made one text evict itself from the cache.

**Options** (only the last was built).
1. *Turn every literal into a parameter in the text.* `ORDER BY 1`, `numeric(5, 2)` and
   `interval '1' day` then mean something else, errors point at the wrong place, and
   `status = 'pending'` loses its partial index.
2. *Parse each time, and cache by the tree.* The parser and its protobuf are most of the cost.
3. *Learn from statements that were compiled as written.* A small scanner finds a statement's shape.
   When a shape comes again, only the literals that have differed become parameters, and the binder
   decides where that is safe. Anything unusual, and every error before the run, goes the old way.

**Measured** (2027-01-01, quiet 32-core machine, release builds, one 5 s run each, 256 clients,
`scripts/benchmark.py --protocol simple`). The later build has other changes too.

| Writer's CPU for a transaction | Before | After |
|---|---|---|
| `pgbench`: one call | 76 µs, at 69,349/s | 53 µs, at 67,318/s |
| `assorted@orm`: seven statements | 364 µs, at 38,632/s | 214 µs, at 47,484/s |

**Checked** by `crates/server/tests/server/literals.rs`, which compares replies byte for byte with those
to the same text compiled as written. Once, the same was done through psql for 68,795 statements: those of
the differential generators, in five variations of its literals. None differed.

**Left out:** `LIMIT`, patterns of `LIKE`, lists of 16 or more, the select list of a query that sorts or
groups, and texts of over 8 KB or with `E'…'` or `$$` strings. If such a literal varies, the statement is
parsed as before.
