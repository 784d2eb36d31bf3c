# One history in each timeline of the archive

**Each leader begins a term in the archive by a conditional put, and the metadata records the volume's timeline. After
a reboot of most storage, recovery waits for the archive or for an operator.**

In 0.2.0 a leader compared its history with the archive's once, and then wrote for as long as it lived. An empty
listing meant that there was no archive. So a late mount, or a copy of the disks, spliced two logs.

## The design
| Question | Who answers it |
|---|---|
| Is this the volume's archive? | The metadata's key for the URL holds the timeline. A store that lacks it gives an error (`archive/src/timeline.rs`). |
| Who may write? | The leader of the last term. A publish lists the terms afterwards, and upkeep does before it builds on what it has read. In a folder every put does, before and after (`archive/src/term.rs`). |
| Is this the original or a copy? | A term has fingerprints of the cluster's authority and of its metadata store. Only a copy has both anew. |
| May the volume open unasked? | Only if running processes or local marks show that three disks of each group were not put back (`protocol/src/archiving/veto.rs`). |

A node resumes by as many cuts as its leader keeps. Seed 1000000115 showed two nodes that remembered different numbers of them,
and so chose different timelines for one leader.

## What was dropped
- **A field in the volume's state.** Nodes of 0.2.0 would refuse it, so it could be written only after the wire version had
  risen, which takes a new cluster up to ten seconds. They ignore a key of its own, and the new objects too.
- **A history in each layer's name.** Nodes of 0.2.0 could not have merged or restored those during an upgrade.
- **A new timeline whenever the data folders are copies.** A move to new disks would have cost all the bases.
- **Beginning again in an emptied folder.** It cannot be told from a bare mount point. An emptied bucket can, and gets a new timeline.

## Costs
- **Availability.** After a power cut, a volume whose archive cannot be read stays shut until `overrule-archive`. It opened after 10 s before.
  After any restart of most storage, one node whose requests to the store hang delays recovery by 10 s.
- A round takes one more request (an idle one, every fourth time), and a collection four. Finding the archive's end, and resuming, need the metadata store.
- A folder that has been deleted needs a new URL.
- No version rises. The archive gains `terms` and `horizons`, and orders gain a field that 0.2.0 skips. The guard is whole once every node runs this release.

## What is left
- Metadata with no record, as from 0.2.0 or a rebuild, still begins an archive in a bare mount point. Nothing is spliced when the
  mount comes, and another node makes the first rounds, so one machine alone is noticed. If no machine had the mount, there was no veto.
- A copy that keeps the original's authority, or its metadata's address, competes for the timeline. The loser begins another, unless it takes the winner for its successor.
- A mixture from 0.2.0 is found by manifests of two histories, or by layers that overlap and disagree on the clock page. Collection
  removes both, and a record names neither its history nor the page that it was made for, so an older mixture cannot be found.
