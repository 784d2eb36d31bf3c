# W2402: after one burst of writes, a replica on a slow link goes on refusing reads

Found by a model testing recovery and repair on slow links.

## How it showed
**Promise:** a replica stays within a second when healthy, and one that falls far behind rejoins at the head (P4, P90). **Needs:** a slow link, and plain use.
**Shows:** A replica that receives 20 Mbit/s keeps up with a load of a fifth of that. A burst of 14 MB should hold it up for about 7 s. Got: it still refuses reads after 50 s, having received about 130 MB where another replica needed about 42 (4 of 4; 4 of 5 with a burst of 8 MB). **Control:** no burst. **In 0.2.0:** Yes (3 of 4, with 8 MB).

## Cause
`Freshness::poll_rewind` in `crates/protocol/src/reads/freshness.rs` takes 200 ms with nothing applied for a lost message, with no backoff. `Feed::handle_probe` in `feed.rs` then sets the cursor back to `applied`, though all since is still queued on the connection. The replica applies nothing while it reads those repeats, so it asks again.

## Fix
The replica asks again only if a probe that it sent well after the last batch has been answered before the next batch came. Answers queue behind batches, so that shows a loss, which time alone does not.
On real processes the slow replica now receives 26 MB, as the other does, and serves again after 5 s.

## Test
`a_replica_on_a_narrow_link_is_sent_a_burst_only_once`, in `crates/sim/tests/scenarios/slow_links.rs`.
