# Groups that commit side by side

**Decision.** A [group](grouped-calls.md) holds most of its row locks only for the instant in which it is ordered, and lists its writes before its turn.
Calls that use a busy row's value run outside the turn, on a forecast of that value.

**The turn no longer bounds the peak, and the peak still misses 650,000 a second:** it rose from 467,000 to between 535,000 and 587,000.
A ledger with indexes, foreign keys and a running balance makes 2.2 times the rate of 24123688.

## The problems
[At the peak](grouped-calls-on-32-cores.md) the turn was taken 76 to 89% of the time, for 1.8 µs a call. In it a group locked three rows for each call, looked for later commits
to them, repaired its fee accounts, copied its writes into a commit, linked those into the overlay, and unlocked. Only the repair and the linking depend on the group ahead.
We guess their floor at 0.4 µs a call: one update evaluated again, and seven cache lines taken from other cores.

Calls with a running balance ran wholly in the turn, since their rows were always stale by then. At some 5 µs a call that is 200,000 a second on any machine. That figure is an estimate.

## Locks
| Option | Verdict |
|---|---|
| Lock the quiet rows before the turn, and the busy ones in it | Not built. With 200,000 drivers, about one group in seven shares one with a group that waits beside it, and the two can deadlock |
| A mode of lock that groups share, and that keeps others out | Not built. Overlapping groups would never let go of a fee account, so an ordinary transaction would starve or stop them all |
| Publish a filter of the group's rows, which others search after each grant | Not built. It only spares ordinary transactions a wait of microseconds |
| **Look at the table without writing to it, and have every new holder outwait the present instant** | Built (`lock/instant.rs`). An ordinary lock gains one read of a line that seldom changes |

Rows that several calls share still go into the table, about twenty for a group, so it competes for a fee account as before. If another transaction takes
one of the other rows between the check and the instant, the group checks again with all its rows locked. Its calls do not run again.

Two smaller changes came in the same commit, so **none of the three was timed alone.** The list of writes is made before the turn, and repaired values are patched into it.
And the search for later commits stops at the first link that is too old, without reading that commit's memory.

## Running balances
| Option | Verdict |
|---|---|
| Run again only the calls that met a stale row | Every payment has a fee account, so that is all of them |
| Split a group by fee account | A connection's calls must commit in order, and a pipeline mixes the accounts |
| Trace where `RETURNING balance` goes, and repair those inserts too | It would serve one shape of routine. `SELECT … FOR UPDATE`, triggers and drawn ids would each need a rule |
| **Run twice: once to learn the group's effect, and again on the sum of the effects ahead** | Built (`group/forecast.rs`). It knows nothing of the routine, and the check that was there already makes it safe |

A group publishes its *differences*, and not its forecast. So one wrong guess spoils only the groups that are then in the queue, and the next starts from the committed row.
Ids are guessed in the same way, and really drawn in the turn under real locks. A first run therefore leaves no gap in a sequence.

## Results
One virtual machine with 32 EPYC cores, release builds, TLS, real fsync, six storage nodes and two replicas. The new build is 2a1f432d. Runs took 4 s after 2 s of warming up,
and **each figure is one run.** Every run's payments agreed with those acknowledged, and `linked` checks the fee accounts' running balances. The figures for a18f95c3 are from the earlier trial.

    scripts/benchmark.py --riders 2000000 --storage-nodes 6 --clients 2500 --warmup 2 --seconds 4 SCENARIO

| Scenario | 24123688 | a18f95c3 | New | Writer's µs | Turn taken | Target |
|---|---|---|---|---|---|---|
| `pipelined-deep`: thousands a second | 326 to 354 | 433 to 477 | **587; 535** | 27; 28 | 51%; 48% | 650 |
| `open-pipelined@500000`: p99, ms | | | **15.0** | 30 | 48% | 20 |
| `open-pipelined@60000`: p99, ms | | | 5.4 | 33 | 3% | 15 µs |
| `open@60000`: p99, ms | 6.4 to 8.6 | 6.5 to 48.6 | 6.3 | 69 | 9% | 45 µs |
| `open@300000`: thousands a second | | | Fell behind, at 243 | 56 | 25% | 300 |
| `linked`: thousands a second | 158, at 116 µs | | **354** | 49 | 32% | 316 |
| `linked-numbered`, which also draws ids under the locks | 120, at 150 µs | | 225 | 65 | 41% | |
| `assorted@wallet@256` | 24 to 27, at 420 µs | 26.5 to 27.5, at 400 µs | 27.9 | 301 | 24% | |
| `assorted@legs@256` | 57 to 65 | 52 to 54 | **50.3** | 150 | 18% | |

The turn now takes 0.9 µs a call. None of 3,000 forecasts a second was wrong in `linked`, and 3% were in `wallet`, which is now grouped and was not before.

## What went wrong
- **Lanes spoiled each other's forecasts.** Each learned by itself that its calls were stale, and one that had not yet learned it committed out of order. A fifth of the forecasts failed
  on a crowded machine. The lanes now share that knowledge for each statement.
- **A queue in strict order is a convoy when threads wait for cores.** At a load average of 200 on 32 cores, each group took 8 ms to pass, with the turn 8% taken. A statement now gives up
  forecasts if the groups ahead pass more slowly than they would have run in the turn. That rule was not tried on the crowded machine again.

## Planted bugs
Five were put behind a variable in one build. The simulator's groups now join the queue, and make wrong guesses on purpose. An empty cell was not tried.

| Bug | The engine's tests that fail | The simulator | [The crowd](testing-grouped-calls.md) |
|---|---|---|---|
| A new holder does not outwait the instant | 1, on threads | Cannot see it, having one thread | |
| A group does not look for others' locks as it is ordered | 4 | 3 of 78 seeds | |
| A wrong forecast is trusted | 1 | Seed 380000097 | History 9500001 |
| A row that is not in the table is not checked again | 3 | | |
| A repaired value does not reach the list of writes | 4 | | |

[A later try](testing/groups-on-real-threads.md) planted more, on real processes and in the guessing of ids too.

## What still stands in the way
- **Flat out, the time of a round trip is the bound.** 256 connections of 32 calls are 8,192 in flight, and each takes 13 to 15 ms, with nine cores idle. Of that the quorum takes 4.7 ms,
  batching 1.8, planning 1.6 and shipping 1.4. More calls in flight were not tried. All processes take about 40 µs a payment, so 32 cores would end near 800,000.
- **The writer's CPU.** The loops take about 17 µs of the 27. Descents and page search are a fifth of that, and no other function of a payment has over 4%. Nothing was done about it.
- **Plain clients** get groups of 7 at 60,000 a second, and were not worked on. We do not know whether the writer or the generator's eight threads stopped them at 243,000.
- **`legs` is still slower in groups,** since its clients wait out each gathering. A gathering of no length for such clients is the next thing to try. The guard still guesses the ordinary path's cost.
- **An update that overwrites an integer** is forecast as if it added to it, and its statement falls back to the turn. With `last = p_id` added to `linked`, every forecast was wrong and the ledger was right.
  `SELECT … FOR UPDATE` followed by `SET balance = variable` had none wrong. Both ran in an unoptimised build, so they gave no rates. Comparing a group's two runs would show which columns are which.
