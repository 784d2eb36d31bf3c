# Notifications

**Decision.** `NOTIFY` writes nothing to the log. A commit's notifications are queued in the writer's memory when the commit
is ordered, with its ticket, and a listener is sent them once that ticket is ready (R2). One lock puts them in commit
order. The queue has one bound for the node, and when that is reached the listeners furthest behind are ended.
The code is in `crates/sql/src/notify/`, and [`docs/sql.md`](../docs/develop/transactions.md#notifications) has what users see.

## The problem

Job queues wake their workers with `NOTIFY`, and we refused it. Three things make it harder here than in PostgreSQL. A commit
is visible before it is durable, so a notification could announce a row that a failover takes back. A deposed writer
lives on as a replica, so its listeners would stay connected and hear nothing. And there is no disk for an 8 GB queue.

## The choices

The alternatives were weighed by argument, and were not built.

| Question | Chosen | Not chosen |
|---|---|---|
| Order | A lock from just before the commit is ordered until its notifications are queued. It is not held while storage works, so commits still share batches | Sorting by commit number needs no lock. But a batch must then wait for every commit that might still get a lower number, so a session could be ready before it has heard its own notification |
| What a notification waits for | Every commit ordered before it | Only what its transaction read. A client that pipelines an `INSERT` and then a `NOTIFY` would announce a row that is not durable |
| Where it waits | In the listener's inbox | In the outbox, which is simpler, but would hold back the listener's unrelated replies while storage stalls |
| A full queue | End the listeners furthest behind | Fail those who notify, as PostgreSQL does, which lets one client stop all others. A bound for each listener does not bound their sum |
| A deposed writer | The server's chore, once a second, ends its listeners | Having each wait on the term's progress would wake them all at every batch |

A transaction that uses none of this tests one pointer at its commit and at each savepoint, and its connection tests another
at the end of a request and when it falls idle. That is a count from the code: the machine was too busy to measure so little.

## What went wrong

**The lock defeated [seniority](seniority.md).** A commit first waits for any retry that has reserved a range in which it
writes. At first it did so under the new lock, for which that retry was waiting in its turn, until its reservation lapsed. With 16
clients, where one transaction in six was a `SERIALIZABLE` read of three rows that the rest incremented, throughput fell from 1,762–1,809 a second
to 279–295 once they all notified, and over 1% failed after 100 tries. The commit now lets the retries pass before it takes the lock.
On a machine that had become much busier, the same load then gave 397–570 without notifications and 407–667 with them, and none failed.

**A listener in a transaction was ended with `40001`.** Its last message waited for the transaction's ticket, which
had failed with the term. The outbox now prefers the reason why the session is being ended.

**A look once a second was not enough for a node that became the writer again.** The queue belongs to the node, and outlives a term.
If the node lost its role and got it back between two looks, a listener was sent the new term's notifications, and had not been told
that it had missed the other writer's. Its statements ran as well. The term is now also tested whenever a batch is put in an inbox, and
whenever the session begins a transaction, beside the tests for a lost commit and lost temporary tables.

**Waiting for all earlier commits covers only one term.** A pipeline could keep a row of a commit that was not yet durable in a
setting, and notify of it two failovers later, before its connection had looked at the held reply. A commit that notifies now fails if
any earlier reply of its session can no longer be sent. Both tests are in `crates/server/tests/server/starved.rs`, and each fails without its mend.

## Figures

These are transactions a second from `pgbench` with 16 clients and nobody listening, in two runs of 3 s. Ledgerline had six storage
nodes, and both servers ran on one 32-core machine whose load average was about 100. So only the ratios within a column mean anything.

| | Ledgerline | PostgreSQL 15 |
|---|---|---|
| An `INSERT` | 1,714–1,857 | 5,183–5,844 |
| The same with `pg_notify` | 1,525–1,721 | 413–522 |
| `pg_notify` alone | 23,957–27,199 | 14,104–14,925 |

PostgreSQL holds its lock while it flushes its log, which ends group commit for those who notify.

## Job queues

None of these three starts unchanged, and in each case it is the schema that is refused. Running their migrations a statement at a
time gave this list. More may hide behind the gaps of the last two.

| Library | What it still lacks |
|---|---|
| Graphile Worker 0.17.3 | `ENABLE ROW LEVEL SECURITY`, and `ALTER TYPE … ALTER ATTRIBUTE`. With those statements removed, a notification woke a worker, which completed its job |
| River 0.51.3 | GIN indexes, unlogged tables, and the type `bit` |
| pg-boss 10.4.2 | The type `bit`, and list partitioning with `ATTACH PARTITION` |
