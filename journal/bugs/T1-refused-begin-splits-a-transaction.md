# T1 and X4: a refused `BEGIN` left the rest of its transaction to commit by itself

## How it showed
Clients sent `BEGIN`, a debit, a credit and `COMMIT` as separate requests without waiting for replies, and fell
250 ms behind. About 160 of 250,000 transfers were stored as a credit without its debit, and transactions that ended
in `ROLLBACK` left rows. The replies to one were `53000`, `53000`, `INSERT 0 1` and `COMMIT`. No fault was needed.

## Cause
Under overload the server refused each request by itself, without looking at it. A refused `BEGIN` left the session
outside any block. When the refusals stopped in the middle of a transfer, its remaining statements ran in autocommit.
In PostgreSQL `BEGIN` does not fail, so clients rightly do not wait for it.

Overload was only the commonest way there. A limit, a lack of memory, a timeout or a cancel could also keep a `BEGIN`
from running, and so could the refusal of an earlier message before the same Sync. Two relatives had the same root. A
refused Parse left the previous unnamed statement in place, for the client's next Bind to run. And a refused `SET ROLE`
or `SET search_path` let the transactions behind it run under the old role or path.

## Fix
There is now one rule, in `sql/src/session/refusal.rs`: a request that fails through no mistake of its own, and that
would have left a block open, leaves a failed block. What follows gets `25P02`, and its `COMMIT` rolls back. The
refused message and those skipped after it are all looked at. A request that holds a whole transaction leaves no
block, so a client that sends each transaction under one Sync sees no change.

A refused request must stay cheap, and may have been refused because it cannot be parsed. So `session/verbs.rs` reads
only its statements' first words. A property test holds that scanner to the parser's own.

A refusal also drops the unnamed statement that it would have replaced. If it keeps a `BEGIN` from being prepared under
a name, the connection ends, since every later transaction would miss that statement. Overload no longer refuses a
request that begins with `SET`, `RESET` or `DISCARD`.

Three more roads to the same end were found afterwards. A skipped Parse of `COMMIT` counted as the block's end, though
nothing had asked to run it: now only its Bind counts. A Parse or a Close that a refusal had skipped made a later request
fail with `26000`, `42P05` or `25P02`, which looked like the client's own mistake, and a `BEGIN` behind that was lost: on a
connection that has had a refusal these count as refusals, and a skipped Parse drops any other statement of its name. And
`COMMIT AND CHAIN` in the failed block began a transaction at the previous one's isolation level, not at the level that the
refused `BEGIN` had asked for: it now fails, and the block stays failed.

Two simpler cures were rejected. Ending the connection at each refusal would turn an overload into a storm of logins.
Letting `BEGIN` through and refusing the next statement would leave a client that sends whole transactions under one
Sync in a failed block for good.

## Cost
A `COMMIT AND CHAIN` that fails with `40001` now leaves a failed block, where PostgreSQL leaves none. `docs/sql.md`
says so. Each Bind and Execute of a transaction command scans its few words.

## Test
`crates/server/tests/server/refusals.rs`. It makes a real overload by holding two connections behind locks. All but two
of its tests fail without the fix, and those two guard what must not change.
