# W1003: an idle snapshot on a replica ends with `40001` once that replica has been the writer

Found by a model testing a record of clients under faults.

## How it showed
**Promise:** checks/PROMISES 90: "On a replica it outlives failovers" (P94). **Needs:** an ordinary fault.
**Shows:** A `REPEATABLE READ READ ONLY` report on a `last_resort` replica sends nothing. The writer is killed and restarted, so the replica takes over and hands back by itself. The report's next statement gets `40001`. 3 of 3, and once more by `switchover`. A8's entry mentions this for a snapshot that is *used* meanwhile, with no script. Its cause is not A8's. **Control:** another replica takes over.

## Cause
`Transaction::refresh` in `crates/engine/src/transaction/mod.rs` binds a replica's transaction to the new term, and gives `Deposed` once that ends, though its snapshot is durable. `Session::rest` reaches it through `release_old_view` while the client is silent.

## Fix
`release_old_view` gives a replica's transaction with a snapshot only a replica's view, so an idle one is never bound to a term.

## Test
`a_replicas_snapshot_outlives_its_term_as_the_writer`, in `crates/server/tests/server/roles.rs`.
