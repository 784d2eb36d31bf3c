# A partition without a replica identity stopped updates of the others

## How it showed
Found by a model testing the paths of writes. An update through a published parent got `55000`, though it reached no
row of that partition.

## Cause
The error was raised while every leaf's rules were compiled.

## Fix
A leaf's rules keep the error, and raise it when one of its rows is changed. PostgreSQL raises it for each leaf that
is not pruned, even if no row matches. Here that is so only if every leaf refuses, which the comparison of publications with PostgreSQL demands.

## Test
`crates/sql/tests/schedules/partition_trees.txt`.
