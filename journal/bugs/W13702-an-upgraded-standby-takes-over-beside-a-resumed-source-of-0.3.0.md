# W13702: an upgraded standby takes over beside a resumed source of 0.3.0

## How it showed
A model testing the record of handovers repeated [W11202](W11202-a-standby-that-returns-takes-over-beside-the-resumed-source.md) within five seconds, with a new standby and an old source. The standby took over, and said that it had every commit.

## Cause
The lease that a new claim gives rests on a forced source's waiting it out. One of 0.3.0 does not wait.

## Fix
A claim gives that lease only if the archive shows an upgraded source. Otherwise the standby waits for new rounds after the stop, which adds two or three seconds to the move.
The first try still failed the script, since it counted rounds that had begun before the stop.
An old source that was forced in the seconds after those rounds was still not fenced, and we wrote that no change to the standby could do that.

That was too narrow. The standby cannot stop such a source, but it can stop itself. A forced source of 0.3.0 makes no handover, yet its log says that it writes and has answered the claim, and that log reaches the archive.
So while a predecessor's archive does not show it to be upgraded, the promoted region reads its record whenever the log has grown, and treats a resumption as the handover that is missing.
This also covers such a source that is forced long after the move, which nothing fenced before. Both regions write until the source's next round, a second or two. Only a change to 0.3.0 could remove that.

Refusing every planned move from such a source was the other choice. An upgraded source passes for an old one for two hours, so that would have refused sound moves too.

## Test
`one_region_is_left_taking_commits_if_the_first_runs_the_last_release` in `crates/region/tests/moves.rs`, with a mutant that leaves the rule out. The reading of the archive is tested only by the finder's script, which needs the old release.
