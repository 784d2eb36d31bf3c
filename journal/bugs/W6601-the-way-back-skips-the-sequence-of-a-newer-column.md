# W6601: the way back skips the sequence of a newer column

Found by a model testing the mends of imports.

## How it showed
While PostgreSQL followed, both sides added a `bigserial` column to a table with a row. Ledgerline then gave out the numbers to 101. After the opening, PostgreSQL gave out 2.

## Cause
Numbering the old rows drew from the new sequence. `set_sequences` in `import/sequences.sql` takes any sequence that is newer than the move and shows a value for one that an operator has set. W6107's fix left this.

## Fix
Under the rule of [W6600](W6600-the-way-back-overrides-an-operators-setval.md), a sequence never passes for set if it is newer than the move, or if a column that draws from it has been added or altered since.

## Test
`the_way_back_gives_no_id_twice_whatever_has_moved_a_sequence`, in `crates/ledgerline/tests/cluster/replication/import_drift.rs`.
