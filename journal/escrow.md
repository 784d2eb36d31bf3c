# Increments that do not queue

**Decision.** On a column that is declared commutative, an update that only adds takes a row lock that other such
updates share, and reserves its amount in memory by O'Neil's escrow method. The commit adds the amount to the newest
value and logs an ordinary write. Anything that is not certain to be right this way takes the row's lock as before.
R15 in `docs/design.md` is the rule.

## The problem

A transaction of several statements holds a row from its `UPDATE` until its `COMMIT` arrives, which is a round trip at
least. Farepath's busiest fee account is in 22% of payments. With 1 ms added to each round trip, payments stopped at
about 2,300 a second however many clients there were. No cheaper statement or faster commit can change that, since the
row is held while the database has nothing to do.

## The options

Only the chosen one was built. The others fail on what they promise, and not on speed.

| Option | Against |
|---|---|
| Have the application split a hot account into several rows | Every reader must sum them, and a check on the sum is lost |
| Add at the commit, and test the checks only there | A `COMMIT` could fail with a check violation after its `UPDATE` had succeeded |
| Log "add 5", and let pages apply it | Storage and replicas would have to know SQL's row format and `numeric` |
| Do it for every column, with no option | Applications use an `UPDATE` as a lock, and would break in silence |
| **Reserve at the statement, and add at the commit** | A second kind of pending change, which each read must take into account |

## The choices within it

**The sum is made outside the lock on the order.** The obvious place for it is under that lock, where the newest value
cannot change. But a large transaction merges its rows into leaves before it is ordered, and needs its final values for
that. Upgrading to the row's exclusive lock at the commit would deadlock any two transactions that had both incremented
it. So each row has a second lock, which only commits take, in the order of the rows' hashes. The lock on the order has no
new work, and the applier, the log and the replicas have no new code.

**A transaction reserves its extremes, and not its net amount.** One that debits 100 and then credits 100 has a net of
zero. But it may roll back to a savepoint between the two, and its debit must have been possible at its place in the
order. So it keeps the lowest and the highest total that it has reached.

**An uncertain debit takes the row's lock.** It could instead wait for just enough other transactions to end. That is a
wait for "any of these", which the search for deadlocks cannot express. The lock brings deadlock detection, timeouts,
cancels and the exact error message with it. The cost is that the debit waits for all of the row's open increments, and
then shuts others out until it ends. An account that is always nearly empty therefore gains little.

**The engine counts in 128-bit units, and SQL reduces everything else to bounds.** Checks, the range of the type, the
overflow of a partial sum such as `balance + a` in `balance + a - b`, and the rounding of an exact half all become one
interval. Outside it the statement runs the ordinary way. Counting in the stored value's own scale was considered and
dropped: the first `+ 1.50` to a `numeric` that holds `100` would have had to lock.

**Above READ COMMITTED the snapshot's version must pass too.** Otherwise a transaction could debit money that arrived
after its snapshot, and then read a negative balance. To SERIALIZABLE a successful increment is not a read, since the
reservation keeps it possible at any later place in the order. Once a rollback to a savepoint has freed the reservation,
the client still knows that the money was there, so from then on it counts as one.

## Measurements

Commit b7e9d65 on a quiet 32-core machine that also ran the load, with 2 million riders. Three runs of 5 s for each
scenario of `scripts/benchmark.py`; the host withheld 0.7 cores at most. "Distant" adds 1 ms to each of a payment's seven
round trips, and has 1,500 clients.

| Scenario | Payments a second | p99, ms | Writer's CPU for each, µs |
|---|---|---|---|
| `distant-commutative`, 60,000 offered | 57,477; 59,781; 61,332 | 791; 204; 537 | 262 to 266 |
| `distant-commutative-flat` | 58,188; 55,524; 62,076 | 44; 42; 40 | 257 to 281 |
| `distant-commutative-hot-one`, flat out | 59,816; 59,573; 66,906 | 41; 37; 35 | 242 to 272 |
| `statements`: no delay and no option | 19,059; 19,830; 20,187 | 232; 225; 218 | 367 to 398 |
| `flat`: one call, no option | 117,213; 120,974; 122,901 | 14; 8; 8 | 86 to 92 |
| `flat-commutative` | 107,355; 122,681; 126,694 | 17; 8; 8 | 98 to 106 |

Without the option, `distant` made 2,352 a second in one run on a busy machine. So the hot row is no longer the limit: one
account for every payment is as fast as fifty. **The target of 60,000 a second with a p99 of 22 ms was missed.** That rate
is 420,000 statements a second, which kept 25 cores busy and was all that this machine could do, so the open loop had
no room and queued. The option costs about 12 µs of the writer's CPU for a payment's three increments.

`statements` is below the 27,064 that an earlier commit made on another host. The two commits were not run side by side,
so it is not known whether the host or the code is the cause.

## What went wrong

- Row locks let a running request overtake a waiter until that has been woken in vain eight times. Increments overlap,
  so a waiter for the exclusive lock would never have been woken at all. Now an increment overtakes nobody. A holder of
  any lock on a row also passed the whole queue, and with a foreign key every payment holds `KEY SHARE` on the fee account
  first; it now passes only if someone in the queue waits for it. Both were found by reading.
- I took it to be harmless that a commit is visible a moment before its row's account has it, since the account then
  errs on the safe side. But a debit in that moment locks the row, and waits for every open increment. A test timed out
  once on a loaded machine in a way that this explains; it did not fail again in 2,700 runs, so the cause is inferred. A
  debit that is uncertain now first waits for any commit that is settling the row, and asks again.
- Two features that were built at the same time looked only at buffered writes. Replies that skip the reads behind a bare
  tag could show an own increment whose amount came from a row that was not durable. A retry that had reserved a range
  was not waited for by increments in it. Anything that asks what a transaction has written must ask about increments too.

## Evidence

One test runs 5,880 drawn scripts on a commutative column and on an ordinary twin, across types, checks and awkward
operands, and demands the same values and SQLSTATEs. Two bugs were planted:

| Planted bug | Simulator | Audit, one run that kills the writer | Generated schedules |
|---|---|---|---|
| An increment is admitted as if it were alone | `BoundsHold`, 4 of 203 seeds | `BoundBroken`, 36 of 638 reads | 13 of 2,000 |
| A commit leaves the account at its old value | `IncrementsAddUp`, 3 of 60 seeds | `IncrementsDisagree`, 1,483 of 1,488 reads | not run |

Without them 1,000 seeds with 2,295 failovers, 8,000 schedules, and an audit with four kinds of failover passed. A commit
that kept a lost increment would show as a purse that its receipts do not explain.

A third bug was planted later for "no commit rests on a lost one": a transaction whose writer was deposed may commit if the same
node is the writer again. No client of either checker had stayed that long, so both gained some that do. They take an early result or
make an increment, and commit only in the node's next term. The simulator then failed 6 of 1,387 seeds, two of them by
`RestsOnLostCommit` (once for each feature) and the others by `IncrementsAddUp`. The audit's `outstay-failover` found
`IncrementsDisagree` in both of two runs. Its first form caught nothing: it cut the writer off from the metadata store too, and
such a writer closes its connections.
