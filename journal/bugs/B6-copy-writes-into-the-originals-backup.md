# B6: a copy of the disks wrote into the original's timeline

A model testing backups found it.

## How it showed
Both started while the store throttled puts. A restore gave balances from both.

## Cause
Each compared histories once, before either had published.

## Fix
Only one of two rivals gets the next term. A copy with its own authority and metadata does not compete for it, and
begins a new timeline. A copy that starts while the original runs was looked at too: a round counts only if its term is
still the last. [The design](../archive-terms.md) has the costs, and what was dropped.

## Test
The four seeded races in `crates/archive/tests/archive/timelines.rs`, from
`volumes_that_resume_together_get_a_timeline_each` on.
