# Y8: `import` ran a role's `search_path` as SQL

A model testing roles and rights found it in 0.2.0.

## How it showed
An ordinary role stored `public;alter/**/role/**/tenant/**/superuser`, and arrived as a superuser. With a `COMMIT` in the value, `--check` was enough.

## Cause
That one value was pasted in unquoted, since `SET` takes a quoted list for one name.

## Fix
Roles and settings are read as data and quoted by the command. A path is given to `set_config` as a literal and stored `FROM CURRENT`, so no list is parsed.
One kin was found: with a `pg_dump` too old to write `\restrict`, such a line in a tenant's comment was removed with its closing quote. Only the dump's first line is now believed.

## Test
`a_stored_search_path_is_not_run` and `generated_roles_have_the_same_rights_after_two_databases_have_moved_in`, in `crates/ledgerline/tests/cluster/replication/import_rights.rs`.
`a_literal_that_looks_like_a_line_for_psql_stays_a_literal` is in `import/schema.rs`.
