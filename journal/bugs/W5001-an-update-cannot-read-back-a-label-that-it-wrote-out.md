# W5001: an UPDATE cannot read back a label that it wrote out

Found by a model retesting concurrent DDL.

## How it showed
**Promise:** PostgreSQL's answers. **Needs:** plain use.
**Shows:** in the schedule of W5000, a trigger passes the row through JSON and gets `22P02`. In one other run, `enum_range` and `enum_last` left out the row's own label. **Control:** the label is added first.

## Cause
The fix of W1103 has only `EnumType::by_rank`, in `crates/value/src/types.rs`, consult `AddedLabels`.

## Fix
None yet.

## Test
`checks/known-bugs/W5001-an-update-cannot-read-back-a-label-that-it-wrote-out.py`.
