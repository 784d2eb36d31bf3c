# Making a grouped call equal to an ordinary one by construction

Groups stay on by default. Each rule that they had to remember is now either declared where it arises, so that leaving it out does not compile, or is met by running the ordinary code under the ordinary guards.

## The problem
Testers found fourteen ways in which a client of 0.3.0 could tell that its calls were grouped, and five of them stored or showed wrong values. They looked unrelated: a volatile function, a clock, two settings, full disks, memory.
But each was a rule that the ordinary path applies as it runs, and that the second executor had to be told of again. The generated comparison had missed all of them, since it drew only what its author had thought of.

## Options
| Option | Verdict |
|---|---|
| Turn groups off by default | Kept in reserve, had a wrong answer stayed open. The main job needs them for its speed. |
| Run the ordinary executor against a group's rows | It would end the duplication. But that executor waits, locks and takes snapshots at every step, which is the cost that groups exist to avoid. Not tried. |
| Fix each bug where it showed | The next setting or operator would bring the next one. |
| Make omissions fail, and move work inside the guards | Chosen. |

## What was chosen
- **Snapshots.** No search of the overlay can be made without saying which commits it may see, and a group asserts that its rows are of one snapshot.
- **Forms.** The compiler takes plans, operators, locks, indexes, steps and expressions apart in full. A query that the machine runs ahead of its writes may not call a volatile reader, or lock a row.
- **Settings.** Each of the table's lines declares `Unaffected`, `InScope`, `Honored` or `RunsIf`. A session keeps a count of its obstacles and a hash of its scope as it is set, so a call pays nothing for this. `Session::may_group` replaces three tests.
- **Admission.** Parameters are read, and rows are written out, inside passes: timed, charged, guarded against panics, and before the commit. Free space is asked for once in a pass, and again by the engine.
- **Locks.** A call takes a table's lock when it comes to the table. It leaves rather than wait under `NOWAIT` or `SKIP LOCKED`, or lock rows past a `LIMIT`. A `lock_timeout` under half a second keeps a session out of groups.
- **Outcomes.** "May have committed" is one flag of the backend, for both paths.

## Wrong guesses
- We thought that the half transfer was a fault of groups alone. The same unbounded search served `FOR KEY SHARE` in ordinary transactions.
- We first meant to charge a batch's replies to the budget. By then the calls have committed, and nothing can be refused. They had to be bounded before the commit, which needs their exact size.
- We took functions and the clock for all that could tell when a query is run. A tester added row locks within ten minutes, and found two more gaps in the order of ids and times.
- We first promised a group one page for each call. A call can split sixty leaves.
- We considered one deadline for a group, the earliest of its calls'. One hurried client would then empty every group whenever the lane had a queue. Each connection has its own.

## Costs
None of these was measured on a release build.
- A pipelined call that can see its time reads the clock in each real pass, and waits for a new microsecond. If it stores `now()` in a busy row, forecasts of that row fail.
- A routine that inserts a child and then draws an id runs twice, on a forecast.
- A group that reads `clock_timestamp()` under a lock has one more pass.
- An update of a busy row that reads another of its columns makes its group run again, where it was repaired alone.
- A call's rows are written out in each real pass, and copied once more.
- Groups stop storing rows while the free space above the reserve is less than a page for each of them.

## What is still visible
- Two pipelined transactions of one connection may commit together, so the second's `now()` is earlier than the first's time of commit in the logical stream.

## Bugs that were put back
Each fix was taken out in turn, behind a temporary switch, in an unoptimized build. That imitates the old code, and is not the old code itself.

| Taken out | Failed |
|---|---|
| W11000, W11004, W11002, W11003, W11006, W13600, and volatile domains of variables | The generated crossings |
| W11001, W12000, and W13006's limit | The crossings, and each one's own test |
| W12001 | The race of groups that write nothing, in 3 runs of 3, by a wrong sum. With the assertions left in, by one of those, also 3 of 3. Its first version, with three threads, caught nothing |
| W11005 | Only its own test. In that build a call takes longer than a microsecond, so the crossings cannot show it |
| W11007, W12002, W12309, W13003, W13004, W13005, W13601, W13602, W13006's rehearsal, and `NOWAIT` | Each one's own test. For W11007 we took out only the release of locks between waves |
| K233 | Its routine ran until its timeout. The test passed all the same, and was then made to check that |
| W12310 | Its own test had not ended after 100 s |
| The check of free space in swept updates | Nothing. We found no update whose first row is swept, so that check is only a precaution |
