# A call on a large value runs on another thread

**Not in the product.** Large calls [look for a cancel as they go](bugs/U16-cancel-waits-for-one-pass.md) instead, and values that are freed on a thread return their memory late. The code is in commit 75bfca7.

**Decision.** A built-in function, a cast or a conversion for output whose arguments exceed 512 KB runs on a thread
of its own, and the session waits for it where a cancel can end the wait.

**Problem.** Cancels reached only loops that had a checkpoint. `scripts/cancel_latency.py` times out statements at
several points in their run, mostly on values of 100 to 200 MB. In 37 of 55 the error came over 100 ms late.

| Option | Against |
|---|---|
| Put a checkpoint in each loop | Many loops are in libraries, and each new function can forget |
| **Choose by the size of the arguments, in one place** | A thread for each such call, and a cancelled one runs on to its next checkpoint or its end |

We chose the second. A function says how much it works through only if its arguments mislead, as those of `repeat` and
`octet_length` do. The thread charges the session's account. While eight cancelled threads are still running, calls
are made in place, since waiting for them would let one client hold up the others.

**Measured** with a `quick` build, one run each, on 32 cores with a load average of 50 to 90.

| Statement | Longest delay before, ms | After, ms |
|---|---|---|
| `md5` of 200 MB | 371 | 12 |
| `translate` of 200 MB | 3,379 | 13 |
| `encode` of 100 MB as `escape` | 2,647 | 13 |
| `position` in a `bytea`, which was quadratic | 4,946 | 8 |
| A sort with `work_mem` of 512 MB | 255 | 4 |
| Returning a `bytea` of 100 MB | 1,446 | 301 |

**Still late then:** 8 of 57, by 129 to 541 ms. Most build, send or free hundreds of megabytes on the session's own
thread, such as a `jsonb` of millions of items. The worst inserts 100 MB into a new table. We did not profile them.

**What failed.** We first made `repeat` copy in pieces between checkpoints. Statements that began with it were still
up to 299 ms late, so it now declares its result's size and takes the same road as the rest.

## The rest, later
A second run, at a load of about 100, had 10 of 58 late. These were the causes. The figures are again one run each.

| Cause | Mend | Longest delay before, ms | After, ms |
|---|---|---|---|
| Weighing and freeing a `jsonb` of millions of items | Weighing has checkpoints. A long list is freed in pieces, and after a cancel on another thread | 957 | 47 |
| The same for an array | The same | 277 | 53 |
| A new table's value of 100 MB went straight to the applier, which also held up every commit | It waits for the commit, which writes it in steps | 2,524 | 26 |

A long statement was also scanned on its session's thread before it was parsed on another, and a long constant list was
sorted there. Both have moved. A reply that waits for storage gets 75 ms after a cancel, where it had 500, and its
timeout now counts from its statement's start. The price is that a cancel which meets a slow commit more often ends the connection.

**Still late** is a row of 200 MB that is on its way to the client, by 671 ms in that run. Its message must be finished
before an error can follow.
