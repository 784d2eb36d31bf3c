# A bug in one statement fails that statement

**Decision.** Panics unwind, but the hook stops the process before anything unwinds unless it can tell
that the panic is one statement's own. It tells by the source file that raised the panic, and by three
marks on the thread. The session is then rebuilt, and its whole transaction is rolled back.

## The problem
Release builds aborted on any panic. That is right for the log, the pages and the commit order, where going
on could store a wrong answer. But SQL is the largest part of the code, clients choose its inputs, and they
retry on the next node. So each slip of an index in the planner was a way to stop the whole cluster.

## The options
The difficulty is that a request's task also runs the engine: reads, locks and the ordering of its commit.

1. **Catch every panic of a request.** An unwind through the engine would free its locks over half-made
   changes, since `parking_lot` does not poison. Aborting from a guard's `Drop` is too late for the same reason.
2. **Catch only around compiling and scalar functions.** This is plainly safe, but leaves out the operators,
   DDL and PL/pgSQL.
3. **Mark each entry into the engine.** This is exact, but every poll of every engine method must be wrapped,
   and one that is forgotten fails in the unsafe direction.
4. **Decide by where the panic was raised.** The engine calls no SQL code but a counter's step, so a panic
   in `sql` or `value` has no engine frame beneath it. A library's panic does not name its caller, so it is caught
   only within sections marked as pure computation. A forgotten mark stops the node, which is the safe direction.
   We chose this. A test checks that nothing beneath SQL uses `#[track_caller]`, which would falsify the place.

## The session afterwards
Calls set and put back several things by hand: the role of a `SECURITY DEFINER` function, the depth of calls,
the pinned snapshot. An unwind skips the putting back, and a role left behind would be a privilege gained.
So recovery makes the state anew and names what it keeps, rather than naming what it resets. Two such fields
were added while this was being written, and needed no change here.

Rolling back only to the last savepoint would be kinder, but a panic may come while the deferred checks are
half-way through, and we could not argue that a savepoint restores those. For the same reason no `EXCEPTION`
clause sees the panic. If the request had begun a commit, an error would be a lie (R2), so the connection
ends with 08007.

## The cost
A request pays two stores to thread-local flags for each poll, and a built-in function two for each call.
In a loop of 500 million calls, run three times on a busy machine, a bare call took 1.8 ns, a call marked as
pure 1.7 to 2.6 ns, and one under the catch 1.4 to 3.2 ns. What unwinding tables do to the speed of the release
build has not been measured.
