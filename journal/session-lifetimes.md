# A session's state, by lifetime

## The problem
A review of the design counted 68 fields in `State` and `ExecState`, whose lifetimes ran from one call to the connection. Seven functions reset lists of them by hand,
and each new feature had to find its place in every list. Whether a transaction is read-only was stored twice, and the isolation level was a string.
A session that moves between nodes must know what belongs to its connection, and calls that run as a group must know what belongs to each transaction.

## The decision
Each field is in a value that is dropped whole. [The crate's README](../crates/sql/README.md) has the table.

We expected four values: connection, request, transaction and statement. The code needed six.
- What a call sets has two lifetimes. A procedure's `COMMIT` drops the pinned snapshot, but must keep the depth of calls. These are `CallState` and `RequestState`.
- A panic drops the connection's caches, but must keep its prepared statements and `currval`. These are `ExecState` and `State`.

One field outlasts its value. A failed block without a savepoint is rolled back at once, and `ROLLBACK AND CHAIN` still needs its modes, so the end of a transaction passes them on.

An `Option<TransactionState>` would say more exactly that there is no transaction, but every use would have to unwrap it. It was not built.
The value is stored in place, and none of its fields allocates until it is used. The charge for a changed catalog became optional, since making one clones an `Arc`.

## What changed besides
- The two copies of `read_only` could differ, which was [W8700](bugs/W8700-an-exception-block-ended-read-only-mode.md).
- A failed statement used to reset five of the ten fields that calls set. It now drops all ten. We found no statement that leaked one of the others.
- A panic no longer forgets which roles have been logged, or that the session has seen a writer.

## What is still set by hand
`in_block` follows both the block and the query string, so the session sets it. Portals, settings and the moves of slots span transactions, and keep their own methods for a commit and a rollback.

## The test
`crates/server/tests/server/lifetimes.rs` runs random sessions. After a rollback to a savepoint, a session must answer as it did before. After a transaction, it must answer as a twin that ran
only what lasted, and after `DISCARD ALL` as a fresh session. It does not compare with PostgreSQL, so it finds leaks, and not a rule that is wrong everywhere.
It also passes on the code from before the split, so it found no leak there. No leak was planted to show that it can fail.

## The cost was not measured
The machine has no instruction counters, and the test binary crashes under Valgrind when it first reads the clock. A count of calls to `malloc` misses Rust's allocations, which go to mimalloc.
So that a payment allocates no more is known only from reading the code. Each transaction now writes its state twice, at its start and at its end.
