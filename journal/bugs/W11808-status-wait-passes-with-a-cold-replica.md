# `status --wait` succeeds while a replica is still cold

Found by a model testing upgrades and the operator's tools.

## How it showed
- **Promise.** It waits until the replicas are warm, and "fails if that takes longer" (docs/reference/scripting.md; also docs/operate/deploy.md).
- **What happens.** When its time is up it succeeds, with "warming its cache" in its own output. A script for a rolling restart then goes on to the writer.
- **Shown** in 3 runs of 3. **Control:** the replica is warm first.
- **Cause.** `status` in crates/ledgerline/src/commands/mod.rs leaves warmth out of its last test on purpose, so either the code or both pages are wrong.

## Status
Open, with no attempt at a fix. [Its script](../../checks/known-bugs/W11808-status-wait-passes-with-a-cold-replica.py) is expected to fail.
