# W1702: `import --finish` passed a table that had other partitions

A model testing the mends of import found it. 0.2.0 has it too.

## How it showed
The source attached a partition during the import, and the parent here lacked its rows. It dropped one, and the parent here kept them. Both times the command said that both sides had the same rows.

## Cause
Only the source's leaves were compared, each by itself.

## Fix
The inventory also requires the same parents and partitions, before the comparison and in the pause. An empty partition that only Ledgerline has may stay, since DDL is run there first. Bounds are not compared.

## Test
`finish_refuses_a_parent_whose_partitions_differ`, in `crates/ledgerline/tests/cluster/replication/import_proof.rs`.
