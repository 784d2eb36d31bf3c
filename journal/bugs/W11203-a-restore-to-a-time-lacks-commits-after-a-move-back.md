# W11203: a restore to a time lacks commits, if the cluster was a standby then

## How it showed
A model testing standby regions moved a cluster away and back, and restored its archive to a time in between. The restore succeeded, and had none of the commits that the other region had acknowledged by then.

## Cause
A standby dated each batch by when it applied it. Its stop and its `rejoin` were dated by the wall clock too, and a stopped region's manifests vouched that nothing had been committed since.

## Fix
A copied batch keeps its source's time. A stop and a `rejoin` keep the time of the batch before. So the clock page is always the time up to which the volume has the history, and `pg_last_xact_replay_timestamp()` shows the lag.

A restore that lands on a batch of a standby or a stopped region also reads the standing. It goes on to the last batch whose `as_of` is in time, which makes the archives of 0.3.0 right as well.
If nothing after that batch shows that the time was reached, it refuses, and names the other region's archive as the place to look.

## Test
`a_restore_to_a_time_has_the_other_regions_commits_or_is_refused`, in `crates/sim/tests/regions/times.rs`.
