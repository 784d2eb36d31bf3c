# After a second import of a moved source, `--return` left both sides closed

Found by a model testing clients and connectors.

## How it showed
A source that had moved was imported into another database too. A later `--return` succeeded, and both sides refused writes.

## Cause
The second pause replaced the note of how the source had been with how it was then, which was closed.

## Fix
A source that is already closed keeps its note.

## Test
`a_return_with_loss_closes_the_database_that_the_source_first_moved_to_and_opens_the_source`.
