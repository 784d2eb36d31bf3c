# W3402: `--finish` misses changed types, views' options and second rules

Found by a model testing the mends of import.

## How it showed
A view was made `security_invoker` on the source during an import. `--finish` passed, and on Ledgerline a role read rows that the source denied it. An enum's new label, a domain's new check, a composite type's new attribute, a second check on a column and a replaced unique index were lost in the same way. 0.2.0 loses them too.

## Cause
`import/texts.rs` read none of these, and `import/definitions.sql` took two rules on the same columns for one.

## Fix
The first now reads views' options, enums, domains, composite types and unique indexes. The second counts the rules.

## Test
`finish_refuses_types_options_and_further_rules_that_only_the_source_has`, in `crates/ledgerline/tests/cluster/replication/import_edges.rs`.
