# W9621: an overloaded writer holds several times the memory that it uses

Open. [The runs](../testing/saved-filters-and-cold-reads.md#the-overloaded-writers-memory) have the figures.

## How it showed
Offered 150,000 random payments a second on 256 pipelined connections, a writer with a cache of 8 MB came to hold 1.7 GB in 20 s. On a more crowded machine it held 2.4 GB after 45 s, and had been level for the last 15.
`ledgerline_client_memory_bytes` was nearly always 0. That is within the default budgets, but they did not limit it, so a smaller `client_memory_mb` would not have lowered it.

## Cause, as far as it is known
With an allocator that gives memory back at once and uses no huge pages, that load held a level 475 MB. So the rest is memory that the allocator keeps, and no leak was seen.

It seems to follow the number of threads, though no run varied only that. mimalloc gives each thread its own pages, of up to 4 MB for each size, and huge pages make all of those resident.
The writer had 110 to 186 threads. A loop whose poll takes over 2 ms moves to a new thread, and on a crowded machine many do: there were up to 100 for 16 loops. Only the number of connections bounds them.

## Not tried
Building mimalloc without its pages of 4 MB, and leaving a loop on a thread that is only waiting for a core. Both need timing on a quiet machine.
