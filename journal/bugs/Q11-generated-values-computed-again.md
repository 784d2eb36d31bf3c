# Q11, H2 and Q5: which generated columns a write changes

## How it showed

After the function behind a stored generated column was replaced, old rows' values changed by themselves: at an
update of another column, at `REINDEX TABLE` and other rewrites (Q11), and at a `COPY` that was large enough to
move the table (H2). A rewrite could so leave a foreign key's orphan, and a change of the column's type gave 0.3333
where 0.33 had been stored. A trigger on `UPDATE OF` a generated column never fired when its inputs changed (Q5).

## Cause

Nothing worked out which generated columns an update affects. Every update and every rewrite computed all of them,
and triggers looked only at the columns in `SET`.

## Fix

`Target::compile` adds to the assigned columns the generated ones that read them, and that one list decides what is
computed, checked and indexed, and which triggers fire. As in PostgreSQL 15, all of them count if the table has a
`BEFORE UPDATE` row trigger, and in an upsert or a `MERGE`. A rewrite copies stored values, and computes only a
column that is being added.

`SET column = DEFAULT` still computed a generated column again (Q26). It now fires that column's triggers and keeps its value,
unless an input is assigned too.

## Test

`crates/server/tests/scripts/generated_columns.sql`, whose answers are PostgreSQL's, and
`a_large_copy_leaves_the_generated_values_of_old_rows_alone` in `crates/server/tests/server/memory.rs`.
