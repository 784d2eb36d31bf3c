# I16: renaming a field broke a partition key

Found by a model testing partitions.

## How it showed
After two fields of a composite type had swapped names, queries missed rows of a table that is partitioned by one of them.

## Cause
A partition key's expressions were missing from the texts that the guard of stored SQL binds again.

## Fix
They are among them, so the rename gets `0A000`, as it does under an index.

## Test
`a_field_that_a_partition_key_names_keeps_its_name`, which fails on the old code.
