# W14300: `--finish` refused a migration that both sides had

Found by a model testing the fixes of import.

## How it showed
One text ran on both sides after the copy, and `--finish` still asked to make them alike. That happened for a unique index on `trim(x)` or `AT TIME ZONE`, for `DEFAULT NULL` on a type with a length, and for a view whose owner a managed login cannot become. Release 0.3.0 moved in all three cases.

## Cause
All came with [the comparison of everything](../import-compares-everything.md). An index's keys were compared as text, though the sides print expressions differently. PostgreSQL stores such a default as `NULL::numeric`, and Ledgerline stores none. And the source could not spell a text anew as an owner that the login may not become, which passed for a different meaning.

## Fix
- The source builds each side's index on an empty temporary copy of the table, and its own two spellings are compared.
- A default of `NULL` counts as none, unless the column's type is a domain, whose default it overrides.
- A new role stands in for an owner that the login cannot become, in the transaction that is rolled back. It gets only `USAGE` of schemas that the owner may use. The login itself would not do, since a literal can run a tenant's check.

A login that cannot create that role, or grant it a schema that the text names, still gets the refusal. It can be granted the owner, or accept the difference.

## Test
New lines of `CHANGES` in `crates/ledgerline/tests/cluster/replication/import_definitions.rs`, and `a_view_of_a_role_that_the_login_cannot_become_is_compared_without_the_logins_rights` in `import_managed.rs`. The Rust tests were written with the fix, and were not run on the old code.
