# M116: a deleted row is still returned through an expression index

Found by a model testing the paths of writes and of DDL.

## How it showed
**Promise:** the SQL promise. docs/verify.md tells how to mend such an index, but no page says that deleted rows come back. **Needs:** plain use of a common, if loose, `IMMUTABLE` wrapper.
**Shows:** index `label(s)`, which gives an enum's text. Rename the label, and delete the row. `SELECT id … WHERE label(s) = 'open'` returns it, and `SELECT *` gives `XX002`. PostgreSQL returns nothing. With an index on a cast to a domain, and no function at all, `ALTER DOMAIN … ADD CHECK` makes `DELETE` fail with `23514` (3 of 3). After a function was replaced, deleting one row removed another row's unique entry, and a duplicate was stored (once). **Control:** another label; a check that the row passes.

## Cause
exec/modify/row.rs: `propagate` computes the old entry again, and `remove_entry` does not ask whether it is there, or whose it is.

## Fix
If an index calls a user's function or casts to a domain, a write confirms that the entry which it computes for the old row is there, and is that row's.
If it is not, or the expression fails, the write finds the row's entry by reading the index, and remembers the entries of the rows around it for the rest of the
statement (exec/modify/index/old_entry.rs). A row that the predicate now leaves out is looked for under its key all the same, unless that calls a routine. A GIN search passes over a term whose row is gone.

This costs such an index a look-up for each changed row. Until `REINDEX`, a statement that changes an outdated row reads the whole index.
Rebuilding in `RENAME VALUE` and `CREATE OR REPLACE FUNCTION` was dropped: they would lock tables and fail where PostgreSQL's do not, and nothing tells what a body calls.

One case remains. If a partial index's predicate now leaves a row out, and its key has changed too or calls a routine, the entry stays behind. Finding it would take a reading of the
index for every row that the index rightly lacks. A scan of such an index tests its conditions again and passes over missing rows, so the deleted row is not returned.
But until `REINDEX`, a row that comes back into the index may be returned twice, and in a unique index the entry still holds its key.

Three cures for that were weighed later, and none was built.
- *Have a scan compute each row's key, and pass over an entry that is not it.* A reader would then run the owner's function with its own rights, though its query does not call that.
- *Have a scan remember the rows that it has returned.* A large scan of a sound index could run out of memory, and the unique key would stay held.
- *Search only if a function was replaced since the index was built.* The catalog does not record that, and release 0.2.0 refuses a field that it does not know.

The second was then built, without its failure: `exec/scan/seen_rows.rs` remembers rows while memory is spare, up to 384 MB, and after that notes no more. Such a scan is not
divided among workers. It also takes no column from an entry, since under `(f(a), b)` it had returned the deleted row's `b`. The cost to a sound index was not measured.
A held unique key remains, and so does a repeated row in a scan that has run out of memory. Never scanning a range of such an index was rejected, since `(f(a)) WHERE f(a) IS NOT NULL` is common.

## The held key changed another row
A model that tried the admitted bugs of 0.3.0 found that the held key was worse than recorded. The entry names its row by primary key, so it came to name whichever row next had that key.
An upsert then added its amount to a row with another unique key, and `DO NOTHING` dropped a new row.

A write to such an index now locks the key, and tests any entry there against the row that it names. If that row is gone, is left out by the predicate, or has another entry, the entry is removed and there is no conflict.
The test is made for inserts, updates and arbiters alike, and costs such an index one more look-up for each key. `a_key_conflicts_only_with_a_row_that_has_it` compares generated writes with a table
whose index was built after the function was replaced. The upgrade compares every index on a user's function with its table, so it also clears the entries that 0.3.0 left.

## Test
`crates/server/tests/server/leftover_entries.rs`, `crates/sql/tests/schedules/outdated_entries.txt`, and `each_row_keeps_one_entry_while_its_indexs_function_is_replaced`. What remains is a stated difference or limit, and its script is deleted. [The verdict](../rows-views-and-revocations.md#five-verdicts) compares it with PostgreSQL.
The newest test was not run on the old code. The finder's script failed there, and passes now.
