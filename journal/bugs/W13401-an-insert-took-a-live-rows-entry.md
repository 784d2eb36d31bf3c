# W13401: an insert took a live row's unique entry away

Found by a model that tried to break the fix of M116, which caused it.

## How it showed
A partial unique index had an immutable wrapper round a cast to `date`. A client in New York inserted a row for the same day as one in UTC had. The duplicate was stored, and the first row was in no entry.

## Cause
An entry counted as left over if its row now gave another key. That key was computed under the inserting session's settings.

## Fix
An entry is left over only if its row is gone, is left out by the predicate, or has another entry that is really stored. Otherwise it is a conflict, as in PostgreSQL.

## Test
`a_row_keeps_its_one_entry_though_another_session_computes_another_key`.
The new test was not run on the code before the fix. The finder's script failed there.
