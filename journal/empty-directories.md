# An empty directory answers for no disk

## The problem
Recovery waits for a silent node when three others have rebooted, since they may be old copies. A node that started on an empty directory ended that wait.
So three restored disks and a missing mount lost a commit that the unmounted disk still had ([N102](bugs/N102-unmounted-disk-counts-as-lost.md), [W3100](bugs/W3100-restore-of-changed-files-is-not-noticed.md)).

## The options
| Option | Outcome |
|---|---|
| Recognise copies by their files' births and times, and then ask for six votes | It was shipped. It missed snapshots of a device and some uses of `rsync`, and took `chown` for a copy. It needed a kind of trust, a field in each report, and a call in the disk's interface |
| **Wait until the disk returns or is condemned** | Chosen. `Roster::is_lost` loses one term, and all of the first option is deleted. Kafka's KRaft and TigerBeetle also refuse to let a blank directory stand for a lost one |

A disk that is damaged, and not missing, condemns itself as before. The rule for witnesses is unchanged: a new disk still stands in for a former voter under a live writer, so replacing a disk in a running cluster needs no command.

## What it costs
A power cut that also destroys a disk needs one `declare-lost`. An earlier trial of the rule found that eight of 275 scenarios then waited, and none lost a commit.
The same wait applies under a live writer if three machines of a group reboot together, since the missing disk may be the only one that knows of a successor.

That trial missed that the command could not be used. It refused a running node, and for a stopped one it condemned the registered disk, which by then is the new, empty one.
It now condemns the disks that the node has left, and for a running node only those. `adopt` does not imply it, as the old disk may yet be mounted on the new machine.

## Tests
The scenarios that opened unaided now demand that `status` names the node, and play `declare-lost` and nothing else. The exhaustive test of recovery's replies counts an emptied node's disk as one that still has the commit.
Planted bug 52 restores the old rule. The random faults never return a disk whose node has run empty beside three old ones, so it is for the scenarios.
With it, the new scenario fails with `CutKeepsCommits`, and two of the rules' tests lose the commit.

Nine scenarios, one test of real processes and the outside checker's `power-cut-dead-disk` had opened unaided, and now play the command. On a crowded machine 250 fresh seeds and 60 with an archive passed.
One wrong guess: an extra read of the store at a cluster's creation moved every scenario's timing, and a flush then hid W220's expected failure. The read is now made only for an archive in a directory.
