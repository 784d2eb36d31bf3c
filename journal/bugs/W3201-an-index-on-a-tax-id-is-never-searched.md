# W3201: an index on a function of `taxid` was never searched

Found by a model testing the mends of DDL, views and indexes.

## How it showed
Each look-up by `norm(a)` read the whole table if the function's parameter was called `taxid` and any trigger called `to_jsonb`. PostgreSQL and 0.2.0 use the index.

## Cause
W1306's fix took the letters `xid` anywhere in a body for the type.

## Fix
Only the words `xid` and `xid8` count, and not if a parameter has that name. A field, a variable or a JSON key called just `xid` still does.

## Test
`crates/sql/tests/schedules/indexes_on_other_ids.txt`.
