# Random keys slow down as the ledger outgrows its cache

## How it showed
In [the whole bad day](../the-whole-bad-day.md#why-the-writer-fell-behind), a ledger with random keys grew by 44% under a cache that began as a sixty-fourth of it.
The applier's share of the time rose from a quarter to nine tenths, and the rate fell from 30,000 payments a second to 15,500. No answer was wrong.

## Cause
Not shown. The writer unpacked three cached pages for each payment, and read 141 inner pages a second, so the leaves' parents probably no longer fitted unpacked. The archive was out too.

## Status
Open. `status` reports the cache as too small. A larger `cache_mb` should end it, which has not been tried on that cluster.
