# W9772: a cold clone takes few commits

## How it showed
A new clone that is offered 5,000 payments a second takes a fraction of them. These are single runs of 6 to 30 s with random keys, on a 32-core machine at a load average of 60 to 150.

| The parent | Its archive | Payments a second |
|---|---|---|
| 1 million riders, with UUID keys | A directory; a base and a few runs | 2,913 |
| The same | versitygw on loopback | 231 and 642 |
| The same, just loaded; the clone's cache had 32 MB | A directory; about 40 parts | 567 and 661 |
| 50,000 riders, three clones deep; a cache of 12 MB, failovers, and 3,000 offered | Directories; dozens of parts in each | 93 |

## Cause
The first guess was that the applier's reads queue behind the clients'. They do, but clients that wait for their commits stop reading, so a turn of its own should only move the wait. That was not tried.

- **From S3, the store's rate is the limit.** A payment changed about four inherited pages, and cost 3 to 7 requests. This store served some 1,700 a second, and no thread of the writer was over a quarter busy.
- **From a directory, it is the opening of blocks.** A read opens one block of every layer, and most lack the page. For a blind write the applier's own thread does that, and it was the busiest.
- Each first change also logs 8 kB, which at 5,000 payments a second would be 160 MB a second.

## What was changed
| Change | Measured |
|---|---|
| Readers of one range share a request | 2,717 requests for 3,075, while a clone of 300,000 riders warmed |
| A block that is known to lack the page is not opened again | About half as many blocks opened in a cold scan of the deepest clone, by the samples in the checksum |

Neither was timed, since only a build without optimised SQL was at hand. Neither lifts the store's limit.

## What is left
Nothing warms a clone in the background, in large reads. Blocks are still opened on the applier's and the clients' threads.

## Test
`readers_of_one_page_share_their_requests`, in `crates/archive/tests/archive/upkeep.rs`. No test counts the blocks that are opened.
