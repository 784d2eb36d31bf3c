# Old disks, metadata and commands: a test of the fixes

A model that had not written them tested the fixes for O102, O108, O115, N101 to N103, N126, N142, W285, W1900 and W2650.

## Finds
| Id | Kind | Needs | How often | Control | In 0.2.0 | Cause | Now |
|---|---|---|---|---|---|---|---|
| [W3101](../bugs/W3101-ruined-journal-is-erased-with-no-alarm.md) | A loss raises no alarm (R13), and the disk is erased | Old copies have opened, and the right disk returns with a ruined journal | 2 of 2 before a flush | A whole journal raises `CommitsLost` | Yes | `Holdings::read` | Mended, unless only the journal's end is lost |
| [W3100](../bugs/W3100-restore-of-changed-files-is-not-noticed.md) | Loss | Three folders restored as by `rsync -r --inplace`, and an unmounted disk | Each of the two builds, once | With every file written, recovery waits | Yes | `Folder::is_overwritten` | Open |
| N101, another case | Loss after false words | Four stopped nodes are declared lost, and return with old metadata | Each of the two builds, once | After reboots, recovery waits | Yes | `Tally::needed` allows for one | Open |

## The seeds that stalled
Seed 52001209 loses four copies of each group: zone c has missed both kept cuts and is condemned, and the simulator empties zone b two seconds later. That is [N141](../stricter-simulator.md), and no new rule takes part.
Without the fixes it passes, as do all 1,500 seeds from 52000000, but its timing differs from before the first fault. Seed 52000370 passes with and without the fixes once the other changes are merged.
The seeds in CI are fixed and replay exactly, so none fails by chance. Any change of timing can lead one into N141, and it then fails every time.

## Changed tests
| Test | Verdict |
|---|---|
| The referee (N142) | As strict. It passes over only an exact value that was sent before the copy was put back, and that has fewer cuts than the record. |
| `model/rivals.rs` | Stricter on the product, but its two scopes for a new claimant had no mutant to show that they can lose a commit. Each now has one. |
| `hear_a_writer_over_old_metadata` | As strict. The change takes a new defence away, and the assertions are the same. |
| `old-disks-three` in `checks/promises` | It was not edited, but its disks had become known copies. It now writes only the files that differ. That edit has not been run. |

## What held
With a client committing throughout, none of these lost a commit, needed an operator or took a folder for a copy: a rolling upgrade from 0.2.0, a power cut, six more during the start,
three stops with a dead disk, and two kinds of restart while a zone was down. One `chown -R` counted as a copy for one start only. By reading, nothing in `deploy/` changes owners at each start.

Twelve calls of `drain`, `remove`, `declare-lost` and `adopt` on live, dead, paused and waiting nodes did as documented, and so did `rebuild-metadata`. `rsync -a --inplace` and `tar --overwrite` are noticed.

Three recorded costs were seen. `vouch` is needed after `chown -R`, a power cut and a dead disk together, and when a zone is down, every process restarts and one machine reboots. `remove` fails with no database node.

## Leads
- N103, N126, W285 and W1900 were read, and not tried on real processes.
- A paused node whose queue of connections is full looks unreachable, so `declare-lost` may accept it.
- If `surroundings` cannot be written on a full disk, a second start may forget that the files were overwritten.
