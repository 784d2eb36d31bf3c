# A region's lineage

**Decision.** A volume keeps the list of archives through which the right to take commits has come to it. It watches them all, a standby inherits them, and `promote --force` renews its place in any where it has been replaced.

## The problem
[One record for each handover](one-record-for-each-handover.md) decided between a source and its standbys. But a region watched only the archive that its duty named. A stop dropped that name, and a second move replaced it.
Each mend had added a case, and `--force` [still left two writers](bugs/W13704-forcing-a-replaced-successor-leaves-two-writers.md) for good.

## Options
Only the last was built.

| Option | Verdict |
|---|---|
| One chain for all regions, in the first archive | The first region is often the one that was lost, with its archive. |
| Rank each reign, and stop on seeing a higher rank | A second order beside the chains. Where the two disagreed, both regions would stop. |
| Each new writer adds its own name to every earlier archive | An old region that waits to rejoin would take that for another takeover. |
| Refuse `--force` once the successor has moved on | The old region cannot learn that after a disaster, which is when it is forced. |
| **Inherit the predecessors' records as they are** | The last handovers form a path from the first archive to one region. A planned move writes nothing more than it did. |

The list is on page 11, and not in the standing. Release 0.3.0 refuses a new field there, and an upgraded standby records no newer wire version until it is promoted, so a gate would have left out the very clusters that need the list.
That release never reads page 11. Each batch that writes the standing writes the list too, unless it is empty, as it is for a first standby.

## When the archive is out of reach
`--force` used to go on, and record later. It now refuses if the region knows that another has taken over, since two writers are then the likely outcome. The archive may be gone for good with that region,
so `--force --accept-loss` goes on as before. A move that is called off before any takeover needs no second flag.

## What the model found
`crates/region/tests/moves.rs` has three regions, each with an archive, and moves onwards, back, called off, forced, and forced without the archives. It found no run that ends with two writers.
It did refute our guess that the last order always wins: if a region is forced in the moment after another was promoted, each can stop the other. That is safe, so the property now speaks only of orders that do not overlap.

## Costs
| | |
|---|---|
| A writer | One listing a second in each earlier region's archive, and a try every 3 s at one that is gone. It needs access to them, and logs once if it has none. |
| A cold start, and the first step of a promotion | Up to 3 s, if such an archive does not answer. The source still writes during the latter. |
| `promote --force` | Up to 6 s more if such an archive is gone, and 2 s if it has stopped a rival there. |
| A standby of a promoted region | One more small record in each batch. Not measured. |
| A region that skips values | One more put in each archive where it makes a handover, [for its rivals](bugs/W14204-after-a-move-back-a-forced-region-repeats-its-rivals-ids.md). |
| The page | Holds 7,000 bytes, or some thirty predecessors. The oldest are then forgotten. |
