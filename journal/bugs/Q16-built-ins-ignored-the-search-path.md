# Q16: built-in functions came first wherever `pg_catalog` stood in the path

## How it showed
With `search_path = public, pg_catalog`, a user's `now()` or `upper(text)` was ignored for the built-in one. So was a user's type.

## Cause
Built-in functions and types are not in the catalog, and were always tried first.

## Fix
A function whose schema stands before `pg_catalog` now hides the built-in ones that take the same arguments (`sql/src/bind/call.rs`). The
name of a type that would be hidden in this way is refused with `0A000`, since stored SQL spells built-in types without their schema.

At first that left out variadic functions, and a user's function with a default was ambiguous beside its namesake later in the path (Q23).
There is now one rule for all candidates: of those that take the call's arguments alike, the first in the path hides the others.

## Test
`crates/server/tests/scripts/hidden_functions.sql`.
The two schedules about hiding in `crates/server/tests/schedules/built_in_names.txt`.
