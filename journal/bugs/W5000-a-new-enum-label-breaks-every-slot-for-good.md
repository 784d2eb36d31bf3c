# W5000: a label added during an UPDATE leaves a change that no slot can decode

Found by a model retesting concurrent DDL.

## How it showed
**Promise:** a slot delivers every committed change. **Needs:** plain use.
**Shows:** an `UPDATE` waits for a row. The enum gains a label, and the row's holder gives it that label. Both commit, and each read of the slot then fails with `XX001`. **Control:** the label is added first.

## Cause
Since the fix of W1103, an old plan can read and write a new label. `record_row` in `crates/sql/src/exec/modify/capture.rs` logs that plan's description of the table, which lacks the label.

## Fix
None yet.

## Test
`checks/known-bugs/W5000-a-new-enum-label-breaks-every-slot-for-good.py`.
