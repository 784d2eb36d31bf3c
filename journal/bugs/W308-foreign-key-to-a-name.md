# W308: a foreign key from `text` to `name` let orphans in

## How it showed
A text of over 63 bytes was accepted if its first 63 were a parent's key. That parent could then be deleted.

## Cause
The child's value was cast to the parent's type to find the parent, and a cast to `name` cuts a text short. The search for children did not.

## Fix
Nothing is cast. A foreign key joins only types whose keys are encoded alike.

## Cost
None.

## Test
The schedule "a foreign key to a name does not cut its text short" in `crates/server/tests/schedules/migrations.txt`.
