# W6200: a node of 0.2.0 misses the rows of an index that a new writer has rebuilt

Found by a model testing upgrades.

## How it showed
One database node was upgraded and became the writer. A search for a Russian word on the replica, which still ran 0.2.0, then found 0 of 5 rows.
After going back, as the guide allows, the writer found none either, and a unique index on a function of `make_timestamptz` admitted a duplicate.

## Cause
`rebuild_outdated_indexes` in `sql/src/ddl/upgrades/outdated_indexes.rs` runs at each takeover, while other nodes may still run 0.2.0 and compute the old keys. W2850's fix brought it.
Only that entry says that going back needs a `REINDEX`: neither the changelog nor the guide does.

## Fix
The first new writer raises the catalog's version, and older nodes then refuse the volume ([the gate](../upgrade-gate.md)). That is the third row below: a stop is better than a duplicate.

At first there was none in the product. The guide said to upgrade the writer last, and then no node of 0.2.0 runs beside a new writer: since [W2850](W2850-upgrade-outdates-indexes-on-mended-functions.md), a new replica keeps off such an index while the writer is old.
A failover in the middle of the upgrade still shows it. After going back, run `verify`, and `REINDEX` what it names before its table takes writes.

One tree cannot hold what both releases compute, and 0.2.0 cannot be taught to keep off it. These were weighed, and none was built:

| Considered | Why not |
|---|---|
| Put the rebuild off until every node is new | Writes to a unique index would wait as long. With any other, old nodes would miss the new writer's rows, and find the entries of rows that it has deleted. |
| Mark the index invalid meanwhile | A dump would leave it out, and `ON CONFLICT` would fail. |
| Store a field that 0.2.0 refuses | Its nodes could read no catalog, so a failover to one would stop all commits. |
| Compute the old values until the upgrade has ended | Every mended function would need its wrong twin, and would go on storing wrong values. |

## Test
`an_interrupted_migration_gives_no_wrong_answer_and_finishes` in `crates/server/tests/server/migrations.rs` checks the version. `checks/upgrade/from_release.py` shows that the real old release refuses it.
