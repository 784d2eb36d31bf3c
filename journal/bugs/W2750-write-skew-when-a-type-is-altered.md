# W2750: write skew when a domain or an enum is altered

Found by a model looking for the kin of W1405.

## How it showed
Two `SERIALIZABLE` transactions commit, though one acted on a cast to a domain or an enum that the other altered. No table of the first had that type.

## Cause
Only a table's lock guards a type. A cast, or a routine's variable, locks nothing and notes no read.

## Fix
The binder lists the types and functions of all that it binds, and a plan or an expression keeps that list. A serializable transaction gathers the lists of what it compiles or runs,
with the types of routines' variables and of parameters. Its commit counts them as reads of the catalog (`session/transaction/unguarded.rs`).
Compiling counts too, since a literal that an enum refused tells as much as one that it took. The kin were composite types, and the row types of tables that it did not lock.
Counting every type as read was dropped: it would fail every serializable writer that is open across any `ALTER TYPE`.

**Cost:** a serializable writer retries if a type that it used is altered in any way before it commits.

## Test
`crates/server/tests/server/altered_types.rs`.
