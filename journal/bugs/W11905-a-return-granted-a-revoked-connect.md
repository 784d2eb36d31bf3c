# `--return` granted a revoked `CONNECT` again

Found by a model testing imports and change streams.

## How it showed
After a managed move, a contractor's `CONNECT` was revoked on both sides. After `--return` the contractor logged in to the source.

## Cause
The pause had already revoked the right there, so the operator's `REVOKE` left no trace, and the return replayed the list from before the move.

## Fix
The return grants only what Ledgerline's database still grants, and names each role that it leaves out. That includes a right of `PUBLIC` that the import had withheld. If Ledgerline does not answer, the old list is all that is known.

## Test
`a_return_gives_no_role_the_connect_that_it_has_lost_on_ledgerline`. It fails with the program of 0.3.0.
