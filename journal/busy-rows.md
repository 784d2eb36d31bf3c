# Handing a busy row from one transaction to the next

**Decision.** A row lock is not handed strictly to the first waiter. A request spins before it queues, a running
transaction may overtake the waiters, and every release wakes one more of them. A waiter that has been woken in vain
eight times is overtaken no more.

**Problem.** With every payment on one fee account, 100,000 a second leaves 10 µs for each holder. Handing
the lock to a sleeping task would spend about that on the wake-up alone.

**Choice.** A release frees the lock and wakes a waiter, but whoever is running may take it first, and a
request spins briefly before it queues. The first waiter lets nobody overtake once it has been woken in
vain twice. A holder that is descheduled leaves a long queue, which would clear at one waiter for each
wake-up; so the number woken at once grows while they succeed, and drops to one when one fails. Locks on
tables and advisory locks are granted in order of arrival. Strict hand-over for rows was not built.

**Seen** (busy machine, one 8 s run, `benches/transfers.rs`, 4 million accounts, 10 threads, 42b5dc4):
182,000 transactions a second on one row, with 3% of them queueing. Runs with 50 fee accounts in the same
minutes gave 92,000 to 139,000, so the machine's other load mattered more than the busy row did. The
growing wake-up was not measured on its own.

## The convoy, found with 2,000 clients

The design above did not hold up in a whole cluster. With 2,000 clients on the usual load, like runs gave
65,000 and 189,000 payments a second (a partly busy machine), the slow ones with a p99 of hundreds of
milliseconds. A queue, once formed, stayed. A woken waiter may not run for a millisecond, as its loop has
other work, and nobody behind it was woken meanwhile; a waiter that insisted left the row idle for as
long; and those who spun gave up and joined the queue.

Now every release wakes one more waiter, or two while those woken get the lock (27f04b5). With that in
place, every payment on one account and 2,000 clients, one 3 s run each on a quiet 32-core machine, where
the usual load made 163,000 a second:

| A spin, in rounds of four pauses | Insists | Loops | A second | p99 |
|---|---|---|---|---|
| 256, down to 32 | after two setbacks and 5 ms | 16 | 24,000 | 183 ms |
| the same | never | 16 | 70,000 | 119 ms |
| the same | never | 8 | 133,000 | 25 ms |
| 2,048, down to 256 | never | 16 | 144,000 | 25 ms |

**Choice** (eaf68a3). The long spin, which watches a counter and not the mutex, and insisting after eight
setbacks. On a nearly quiet machine (2 s runs, 2 million riders) that made 143,000 a second, against
139,000 for never insisting. It costs processor time: 118 µs a payment in the table's last row.

**Wrong guess.** That a client which has spun in vain should all but stop spinning. With the shortest
spin at 16 rounds the rate fell to between 29,000 and 50,000, and transactions of separate statements,
whose holders are never worth spinning for, gained nothing (18,400 a second against 19,300).
