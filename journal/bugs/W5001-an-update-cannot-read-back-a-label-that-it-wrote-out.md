# W5001: an UPDATE cannot read back a label that it wrote out

Found by a model retesting concurrent DDL.

## How it showed
**Promise:** PostgreSQL's answers. **Needs:** plain use.
**Shows:** in the schedule of W5000, a trigger passes the row through JSON and gets `22P02`. In one other run, `enum_range` and `enum_last` left out the row's own label. **Control:** the label is added first.

## Cause
The fix of W1103 has only `EnumType::by_rank`, in `crates/value/src/types.rs`, consult `AddedLabels`.

## Fix
`ADD VALUE` waits for the writers of its tables again, now outside their queues (W1103). So no running write meets a label that its plan lacks.

## Test
`crates/sql/tests/schedules/online_changes.txt`.
