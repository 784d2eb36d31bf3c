# W8302: an upsert takes a row that a plain view hides

Found by a model reviewing the open wrong answers.

## How it showed
A tenant's upsert through a view without `security_barrier` read and took another tenant's row, even `WITH CHECK OPTION`.

## Cause
The fix of Z2 tested only the views as far as the outermost barrier.

## Fix
The row in the way must pass every view, the innermost first. [The decision](../rows-views-and-revocations.md) has the options.

## Test
`crates/server/tests/server/view_upserts.rs`.
