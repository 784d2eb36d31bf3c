# W7200: an index whose rebuild fails admits duplicates

Found by a model testing the mends of outdated indexes and shown sequences.

## How it showed
After an upgrade from 0.2.0, a search missed its row and a unique index admitted a duplicate. The index was outdated, and the writer could not compute it: a superuser's table needed the `search_path` of a database that another role owns. The same came of an owner who may not execute the function, and of one row that the mended `make_timestamptz` refuses.

## Cause
`IndexUpkeep::step` in `sql/src/ddl/upgrades/outdated_indexes.rs` clears an index after any error but a duplicate. Before the fix of W6500 the table was closed instead.

## Fix
In part. A row that the index's function refuses closes the table, as a duplicate does. A rebuild that fails with the database's settings is tried with the owner's.
After any other error the writer only warns, since closing the table is W6500. Run `verify`, and `REINDEX` what it names before the table takes writes.

## Test
`nor_does_one_whose_function_now_refuses_a_row` in `crates/server/tests/server/earlier_indexes.rs`.
`checks/known-bugs/W7200-an-index-whose-rebuild-fails-admits-duplicates.py` shows the rest, and is expected to fail.
