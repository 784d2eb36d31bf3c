# The SQL of grouped calls

**A group runs the ordinary plans and programs, and finds its keys by running them.** It took about half the writer's CPU on each of four ledgers.
[Grouped calls](grouped-calls.md) has the engine's and the server's side.

## The problem
A payment cost the writer about 40 µs, of which evaluating its SQL was 1.4. A prototype ran many calls against a private table of rows, and halved the whole.
But it translated one routine into steps of its own, with its own checks and error texts, and needed every key to follow from the arguments. So it refused indexes,
foreign keys and `SELECT INTO`, which is nearly every real ledger. Widening it would have made a second executor that must agree with the first for good.

## Options
| | For | Against | |
|---|---|---|---|
| Templates of keys, worked out when compiling, as the prototype had | One run for each call | Index entries, parents, partitions and keys from earlier rows each need an analysis, which is the rule of that write again | Not built |
| The ordinary executor over another kind of transaction | Nothing is written twice | Its snapshots, admission and futures are the 16 µs that groups are to save | Not built |
| **Check the ordinary plans against lists, and run them twice:** a rehearsal names the keys, and the real run uses them | Any key works. One that the rehearsal missed is read singly, so a bad rehearsal is only slow | Each key is encoded and hashed twice | Built |

Three rules kept the machine small.
- **Every error leaves.** The machine has no messages, no handlers and no order of errors. A block with `EXCEPTION` costs it nothing.
- **A step that it cannot run is compiled to "leave".** So `RAISE`, or a rare branch with a range scan, does not keep a routine out of groups.
- **What reads no table goes to the ordinary operators,** which then never wait. That gave `unnest`, sorts and aggregates of arrays for some 40 lines.

What is still written twice is the order of a row's rules, the loop over a routine's steps, and the loop that encodes a whole key.

## What it gains
These are µs of the whole writer for a call, from a `quick` build on a machine whose load average was 120 to 140 on 32 cores. Everything was two to three times slower than on a quiet one,
so **only the ratios mean anything.** pgbench had 32 connections with 32 calls in each pipeline, and the writer had two loops. Each cell has two runs of 4 s, taken in turn.

| Ledger | `off` | `under_load` |
|---|---|---|
| `pay_ride`, with random ids | 104; 112 | 54; 53 |
| The same with two indexes, four foreign keys and a running balance on the fee accounts | 177; 217 | 75; 77 |
| `workloads/assorted`, `wallet`: uuids, four indexes, two triggers, identity columns | 600; 748 | 332; 332 |
| `workloads/assorted`, `legs`: arrays, a loop over a query, an upsert | 376; 416 | 229; 173 |

In a profile of `pay_ride`, the loops took 29 µs: 5 in this crate, 2 in `value`, `planner` and `catalog`, 8 in the engine and pages, and 10 in library code that a release build inlines. No function of this crate had over 0.7.
That is well above the prototype's 1.4, and a release build was not measured. The rehearsal, and the `Frame` that makes assignments the ordinary ones, are the price of sharing the rules.
An earlier profile showed stalls where a `Result<Value>` was copied into the machine's own result. Values now go straight to their places. The machine was too noisy to say what that gained by itself.

## Cold rows, and the trap
A call that meets a cold row goes on with a guess, and is undone, so that one fetch brings all its rows. The prototype had found that fetching the keys of a branch that a retry never takes
brings an aged ledger down. The first rule here was to stop at any branch that depends on a guess. But with random ids the first insert is the cold one, and that rule costs every payment a second round trip.
So each branch counts how it has gone lately, and a guess passes only one that nearly always goes one way. A retry's own row is warm, so it stops at once.

## Sequences: three wrong designs
1. **Keep a call's values for its next run.** Then an id from before a rerun can follow a later one on the same account, and a running balance that is read in the order of its ids does not add up.
   A call that leaves would also have to hand its values to its session. Instead the counter takes values back if nobody has drawn since. One connection then sees no gaps.
2. **Run every group that draws in its turn.** That put all inserts with serial keys on one core.
3. **Trust the check of values.** It passes if an earlier holder only locked the account, or changed it and changed it back, as with a clearing account. That holder has the later id and the earlier commit.
   We found this by reading, and not by a test. Now a draw under a lock needs that lock to be held, and the rehearsal says which to take first.

## Other wrong guesses
- A list of cheap built-ins seemed to bound a call's time. Numerics of 15,000 digits in a loop do not agree, and no client can cancel a group, so a pass has a timer.
- A duplicate that `DO NOTHING` skips seemed to need no lock, since the call can come before the row's deleter in a serial order. But PostgreSQL waits, and an existing test knew.
- A compiled statement kept its session's names for `regclass`, and with them a whole catalog for as long as it was cached. Such a call now leaves.
- Resting a statement after 64 calls had left would have let one held lock turn groups off at the peak. It now takes 32 bad groups in a row.

## Planted bugs
| Bug | Found by |
|---|---|
| No comparison of the catalog's generation | `a_call_that_was_compiled_before_ddl_leaves` |
| An update that is made again forgets its assignments, and a failed condition rests on nothing | `updates_that_are_made_again_lose_nothing` |
| A draw does not wait for its locks | `ids_that_are_drawn_under_one_lock_commit_in_their_order` |
| Values are given back oldest first | Nothing at first: no call failed after two draws. `a_group_equals_its_calls_in_their_order` has such a statement now |

## What stands in the way
- **Calls that run in the turn use one core between them.** Those are the calls that read a busy row's value, or draw under a lock. At 5 µs that is 200,000 a second, but at 30 µs the ordinary path is faster on many cores.
  A statement rests when its groups wait four times their own turn and its calls take over 15 µs. Those two numbers are reasoned and not measured. Running again only the calls that met a stale row,
  or giving up the turn once the locks are held, would lift the limit.
- **Ranges,** such as an account's last entry, need the engine to check a range at the commit.
- **`SERIALIZABLE` sessions** are left out only because their commits also check the definitions that they used.
- A failing call takes its connection's later calls out with it, so a deep pipeline with many failures gains little.
- Row security, writes in `WITH`, `pg_notify` and advisory locks are not built.
