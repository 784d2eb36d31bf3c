# W13702: an upgraded standby takes over beside a resumed source of 0.3.0

## How it showed
A model testing the record of handovers repeated [W11202](W11202-a-standby-that-returns-takes-over-beside-the-resumed-source.md) within five seconds, with a new standby and an old source. The standby took over, and said that it had every commit.

## Cause
The lease that a new claim gives rests on a forced source's waiting it out. One of 0.3.0 does not wait.

## Fix
A claim gives that lease only if the archive shows an upgraded source. Otherwise the standby waits for new rounds after the stop, which adds up to 2 s to the move.
An old source that is forced in the seconds after those rounds is still not fenced. No change to the standby can do that.

## Test
Only the finder's script, which needs the old release. The suites cover the wait for new rounds, but not the choice of it.
