# Temporary objects are an overlay in their session's memory

**Not in the product.** It takes every OID from 2³⁰ for temporary, so it would misread a volume whose counter has gone that far. The code is in commit 75bfca7.

**Decision.** A session's temporary definitions are laid over the shared catalog and never stored. DDL on a
permanent object that they name borrows the overlay, and commits a new version of it. Their rows stay in ordinary
trees.

**Problem.** They were rows of the shared catalog. So each commit that made one took its turn at the catalog's header,
and then every session of every node read the catalog again. Sequelize makes a function for each `findOrCreate`.

The overlay itself is easy, because a transaction's catalog was already its own objects over a shared one. The hard
part is a temporary view on a permanent table that another session drops, renames or alters.

| Option | Against |
|---|---|
| Ignore the dependency, and let the owner find its view broken | `DROP` succeeds where PostgreSQL refuses. After two tables swap names, the view silently reads the other |
| Store the objects that have such a dependency in the shared catalog | Two mechanisms for good, and most temporary views would gain nothing |
| Let the owner repair its overlay when it sees a new catalog | Dropping a type can rewrite a table, which is DDL that cannot run wherever a catalog is read |
| **Let the other session's DDL take the overlay into its own catalog** | The overlay needs versions, and the statement runs twice |

We chose the last, since no kind of DDL has to learn anything: a claim to reshape an object already precedes every
such change, and a statement can already be run again. `crates/catalog/README.md` has the argument.

**What we gave up.** A permanent object can no longer depend on a temporary one. PostgreSQL allows that, and drops the
dependent when the session ends. Here it would leave replicas and later writers a catalog with a dangling reference.

**Oids.** Every temporary object used to take an oid from the volume's 32-bit counter, which never goes back. They now
come from a range of their own, in blocks that return when a session ends or has no objects left. That leaves
permanent objects 2^30 oids.

**Trees.** The catalog used to be how a new writer found what dead sessions had left. Now a temporary tree stays on
the engine's list of trees to free, with a mark that only its own writer respects.
