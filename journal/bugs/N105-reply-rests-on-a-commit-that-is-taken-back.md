# N105: A reply can rest on a commit that is not durable

Found by a model reading the project's records.

## How it showed
A reply can rest on a commit that is not durable. A write may pass over a row because of an undurable commit to another row. Its count, and the row that it passed over, are shown at once, and a failover can then take that commit back.
Recorded: `journal/tracing-a-read.md` ("One such hint … remains"). `docs/promises.md` excepts only the bare tag. Cure: none.

## Cause
A write's reads were deferred until the transaction read one of its own writes. But a row that is *not* written shows those reads as well: one that the write passed over, one that a trigger did not insert, or an index entry that was not made.

## Fix
The deferral is removed, so rows wait for all that their transaction has read. Recalling the reads by table was weighed and dropped: through a trigger, a write may leave any table alone.
It stays for `early_results`, whose client must act on no row before the end. Turning that setting off recalls what was deferred. The planted bugs 26 and 37 went with the code that they broke.
The bare tag still leaves at once, as the promise says.

**Cost:** in a block, the first rows after a write to a busy row wait for that row's last commit, with the lock held. TPC-C's payment does that.

## Test
`no_read_after_a_write_tells_of_a_commit_that_is_not_durable`, which crosses six writes with five reads.
