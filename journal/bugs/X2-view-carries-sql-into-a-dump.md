# X2: a view could carry SQL into a dump, which the superuser then ran

## How it showed
A role made a view with a window named `"w as (); alter role eve superuser; select 1 window w"`. The view worked, its
dump held three statements, and restoring the dump made the role a superuser. Honest names suffered too: a view with a
window `"By day"` could not be made, and one with an argument `"userId" => 1` was made and could never be read (Q18a).

## Cause
Definitions are stored as the text that the parser's library writes for their trees. It does not quote the names of
windows, of named arguments or of a join's `USING` alias, and nothing checked what it wrote.

## Fix
`sql/src/ddl/definition/deparse.rs` quotes those names in the tree first. It then parses the text again, and refuses the statement
with `0A000` unless that is one statement with the same tree. So any other fault of the library is a refusal too, and
never another meaning.

The library writes `'t'::boolean` as `true`, `pg_catalog.bpchar` as `char`, and `pg_catalog.overlay(…)` in SQL's own syntax.
The comparison refused these at first, so they are now given forms that the library keeps.

A function's settings were another road, into `pg_get_functiondef`, whose text `psql`'s `\ef` runs. It wrote a custom setting's
name and a search path as they were, and both could hold a semicolon. Both are now quoted as PostgreSQL quotes them, and a name
that PostgreSQL would not take for a function's or a role's setting is refused with `42602`.

A view that was made with such a name before this fix keeps its text. Read a dump of an older volume before restoring it
if roles that you do not trust could create views.

## Cost
Each definition is parsed once more when it is stored.

## Test
`crates/server/tests/scripts/stored_text.sql`, whose answers are PostgreSQL's.
