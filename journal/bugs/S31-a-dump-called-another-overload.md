# S31: a dump called another overload

Found by a model testing domains and composite types.

## How it showed
A view called `fee(amount)`, whose parameter is a domain, on a `numeric`. Once `fee(numeric)` existed, the restored view called that. Renaming another function that the view calls to `fee` did the same with no dump.

## Cause
The cast to a domain or a row type is not stored, since an explicit one cuts a long string short where the call must fail. Only the text's `uses` kept other overloads out. A dump lacks those, and a renamed function is among them.

## Fix
Every definition is now shown through `ddl/definition/shown.rs`. If it calls an overloaded function with such a parameter, it is bound as stored, and shown with all its casts, as PostgreSQL shows it. The guard of stored SQL compares the functions that a text calls, so the rename is refused.

Storing the casts was the other option. It would have changed what `char(3)` domains accept, and would have left the definitions that 0.2.0 stored as they were.

## Test
`a_dump_keeps_each_call_from_an_overload_that_was_added_later` and `a_function_cannot_take_a_stored_call_by_a_new_name`.
