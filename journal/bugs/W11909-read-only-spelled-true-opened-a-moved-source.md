# Read-only spelled `true` opened a source that had moved

Found by a model testing imports and change streams.

## How it showed
An operator set the old database's `default_transaction_read_only` to `true`. A client that began with `READ WRITE` then committed a payment there.

## Cause
The guard looked for the text `default_transaction_read_only=on`, and PostgreSQL stores a value as it was written.

## Fix
The guard casts the value to a Boolean. A source that 0.3.0 has closed keeps the old function.

## Test
`a_superuser_who_asks_for_read_write_commits_nothing_that_the_move_lacks` tries four spellings. It fails with the program of 0.3.0.
