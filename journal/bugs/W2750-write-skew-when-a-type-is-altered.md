# W2750: write skew when a domain or an enum is altered

Found by a model looking for the kin of W1405.

## How it showed
Two `SERIALIZABLE` transactions commit, though one acted on a cast to a domain or an enum that the other altered. No table of the first had that type.

## Cause
Only a table's lock guards a type. A cast, or a routine's variable, locks nothing and notes no read.

## Fix
None yet, and none was tried. A call has one place to note its read, but types are used in the binder, in cached plans and in pure expressions.
Counting every type as read would close it, and would fail every serializable writer that is open across any `ALTER TYPE`.

## Test
`checks/known-bugs/W2750-write-skew-when-a-type-is-altered.py`, which is expected to fail.
