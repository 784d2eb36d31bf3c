# Y3: `import` dropped the database's grants and its owner

A model testing roles and rights found it in 0.2.0.

## How it showed
A role that the source had shut out logged in, and the owner could no longer create a table.

## Cause
A dump without `--create` says nothing of the database.

## Fix
`import/database.rs` copies its owner, grants, connection limit and comment. `--create` would not serve, as the database exists already and may have another name.
All grants become the owner's. An ordinary role is not given a database that already has relations.

## Test
`generated_roles_have_the_same_rights_after_two_databases_have_moved_in`, in `crates/ledgerline/tests/cluster/replication/import_rights.rs`.
