# An event loop is taken away from a statement that will not yield

**Decision.** A watchdog gives an event loop to another thread when one poll lasts over 2 ms. To allow that, the
server has its own run queue, and uses tokio only for sockets and timers. Cancels reach a computation through
checkpoints that unwind.

**Problem.** A request left its loop only when it yielded, yields were counted in rows, and a quiet
server seats everyone on one loop. So `regexp_replace(repeat('a', 1000000), 'a.*b|a', 'x', 'g')` stopped
all eight other sessions for over 4 s, and ignored its timeout of 200 ms.

**Options for the other sessions.** Only the last was built.

1. *Yield inside every long function.* The planner and the built-ins are not async, libraries cannot be
   made so, and each loop that is missed is the same bug again.
2. *Call `block_in_place` from checkpoints.* It hands a tokio worker over, but only the stuck thread can
   call it, so this too rests on finding every loop.
3. *A second tokio worker, held in reserve.* It cannot steal the tasks that the stuck worker has deferred,
   and two stuck statements use up both workers.
4. *A queue of our own* (`event_loop.rs`, on `async-task`). Nothing is locked during a poll, so any thread
   can take the loop, any number of times. A poll costs two more atomic operations.

**Options for cancels.** Returning an error from each loop would have changed some hundred infallible
signatures, and the binder ignores errors in places, where a cancel could have chosen another plan and left
it in a shared cache. Unwinding has neither problem, and the regions that may be abandoned were already
marked, for panics. The parser and a regular expression's first search are libraries without checkpoints, so
on large inputs they run on another thread, which a cancel leaves to finish.

**Measured** with a `quick` build on a busy 32-core machine. One session ran the statement with a timeout of
200 ms, while another ran `SELECT 1` each millisecond.

| Statement | Ended after, ms | The other's longest wait, ms |
|---|---|---|
| That `regexp_replace` | 207 | 2.4 |
| `LIKE` over 10 MB, with a pattern of 100 KB | 205 | 2.9 |
| 4,000 products of 60,000-digit numerics | 209 | 2.4 |
| `@>` on two `jsonb` arrays of a million items | 214 | 2.7 |
| One regular expression over 96 MB | 208 | 1.9 |
| Parsing and planning 200,000 `AND`s | 220 | 0.8 |

`DROP SCHEMA` of 1,000 tables was cubic, and took 4.7 s. It now takes 24 ms.

**What remains.** One linear pass over one value, such as `md5` or `upper` of 256 MB, runs to its end, as it
does in PostgreSQL. It holds up nobody else. Threads that have lost their loop run at normal priority, so
enough computing statements still take the processors from everyone.

## Loops taken from threads that only lost their cores
[On separate machines](a-thousand-machines.md) four loops ran on eleven threads. So commit 2432fcad raced the 2 ms against 50 ms, on a quiet 32-core machine with 4 million riders.
Each of three runs took turns of 3 s in the order 50, 2, 2, 50. Cells are each turn's p99 in ms. The host withheld most in the first run.

| Payments a second | After 2 ms | After 50 ms |
|---|---|---|
| 140,000, plain | 39, 28; 15, 26; 18, 14 | 21, 19; 14, 12; 13, 11 |
| 250,000, pipelined | 65, 49; 16, 12; 13, 39 | 340, 58; 14, 12; 14, 13 |
| 90,000, pipelined, with the writer on seven cores | 13, 15; 8, 8; 8, 8 | 12, 22; 8, 8; 9, 8 |
| 60,000, plain, the same | 11, 12; 9, 16; 9, 10 | 15, 12; 8, 17; 10, 12 |

With 2 ms the sixteen loops had 21 to 56 threads. Patience won every comparison in the first row, and shows no gain in the others, so it does not explain the separate machines' tail.
