# W6600: the way back overrides an operator's `setval`

Found by a model testing the mends of imports.

## How it showed
Ledgerline took the ids 2 and 3 and a reserved one, 2147483647. Before opening the source, the operator ran `setval(…, 4, false)`, as the guide of 0.2.0 suggests.
The opening moved the sequence to its end, and every insert failed with `2200H`. `ALTER SEQUENCE … RESTART 4` did the same. Without a reserved row, the value that was set is skipped.

## Cause
Since W6106's fix, `set_sequences` in `import/sequences.sql` takes a sequence that shows no last value for one that nobody has set.

## Fix
This was the rule's sixth failure, so it was written again, at the top of `import/sequences.sql`. No sequence is skipped any more. Each moves forward, past every value that it would meet in a newer row.
Only a value that may be reserved is doubted: a stray, or one beyond an operator's setting. It counts if newer rows have half of the values up to it, as since W3701. So a setting that Ledgerline has since overtaken repeats no id either.

A sequence that shows no value is drawn from and put back, which tells where it stands and skips nothing.
Dropping the exception for operators was weighed. It would leave them no way to keep a reserved id from using a sequence up.

## Test
`the_way_back_gives_no_id_twice_whatever_has_moved_a_sequence`, in `crates/ledgerline/tests/cluster/replication/import_drift.rs`.
