# Handing a busy row from one transaction to the next

**Problem.** With every payment on one fee account, 100,000 a second leaves 10 µs for each holder. Handing
the lock to a sleeping task would spend about that on the wake-up alone.

**Choice.** A release frees the lock and wakes a waiter, but whoever is running may take it first, and a
request spins briefly before it queues. The first waiter lets nobody overtake once it has been woken in
vain twice. A holder that is descheduled leaves a long queue, which would clear at one waiter for each
wake-up; so the number woken at once grows while they succeed, and drops to one when one fails. Locks on
tables and advisory locks are granted in order of arrival. Strict hand-over for rows was not built.

**Seen** (busy machine, one 8 s run, `examples/transfers.rs`, 4 million accounts, 10 threads, 42b5dc4):
182,000 transactions a second on one row, with 3% of them queueing. Runs with 50 fee accounts in the same
minutes gave 92,000 to 139,000, so the machine's other load mattered more than the busy row did. The
growing wake-up was not measured on its own.
