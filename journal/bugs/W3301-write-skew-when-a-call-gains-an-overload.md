# W3301: write skew when a call gains an overload

Found by a model that tested the mends of transactions.

## How it showed
Two `SERIALIZABLE` transactions commit, though one made an overload that the other's call would have chosen. So does 0.2.0.

## Cause
The catalog's rows that a transaction used count as read. That no other object had the name does not.

## Fix
In part. A name has a key in the catalog's tree, under which nothing is stored. A function, enum or domain that takes the name deletes that key, and a transaction notes as read the names of those that it used.

A call of a built-in function is not covered. Noting those would make a reader of nearly every transaction, so that a long load which reads nothing could fail with `40001`.

## Test
`crates/sql/tests/schedules/replaced_functions.txt`. `checks/known-bugs/W3301-write-skew-when-a-call-gains-an-overload.py` shows the rest, and is expected to fail.
