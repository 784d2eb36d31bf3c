# W6203: `verify` tells the operator to set a generated column again, which nothing can do

Found by a model testing upgrades.

## How it showed
After the upgrade, `verify` named a generated column of 0.2.0 that has a time in a `ROW`, and said "set it again".
`SET DEFAULT` got `42601`, and `SET EXPRESSION` got `0A000`.

## Cause
`sql/src/ddl/definition/meaning.rs` gives one remedy for defaults and for generated columns.

## Fix
For a generated column the line now says to drop it and add it again.

## Test
`such_a_generated_column_is_named_until_it_is_added_again`, in `crates/server/tests/server/earlier_builds.rs`.
