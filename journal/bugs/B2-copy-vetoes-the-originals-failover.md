# B2: a copy of the disks vetoed the original's failover

A model testing backups found it.

## How it showed
After a copy had committed, the original had no writer once its own was killed.

## Cause
The veto took the cluster's last timeline, whoever had written it.

## Fix
A term names its site, and the veto passes over later timelines of other sites. A copy that has no timeline yet is still
held against the original's, since it may be a site that was put back. [The design](../archive-terms.md) has the costs,
and what was dropped.

## Test
`a_copy_with_its_own_keys_and_metadata_neither_takes_nor_vetoes_the_originals_timeline` in
`crates/archive/tests/archive/timelines.rs`.
