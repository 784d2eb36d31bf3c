# The archive vetoes a cut below what it holds

**Decision.** Before it makes a cut, a claimant asks storage nodes for the archive's newest manifest, and makes no cut that lacks any of it (R22).
It waits for the answer only as long as it must wait for the old lease anyway, or for 10 s after most nodes have restarted.
`overrule-archive` lets the volume open without one particular end.

## The problem
Every other defence against old copies compares one part of the site with another: disks with marks, metadata with generations. Snapshots of all
machines from one moment agree with each other. The volume then opened without a word, and the archive, which had the later commits, began a new timeline.

## Where to put it
| Option | Against |
|---|---|
| Each node adds the archive's end to its report | Every report waits for the store, or comes without it. A thousand nodes ask at once. |
| The database node reads the archive | It would need the store's credentials and the key, which only storage has. |
| Feed the end to the rule that no cut is below a durable point that a node has named | That compares LSNs, and after a site is put back they are used twice. It also has no way on, and blames the wrong disks. |
| Check after opening, when archiving resumes | Clients have by then committed on the old state. |
| **An order of its own, sent beside the fence** | One more message, and four requests of the store, for each recovery. |

The cut is held up before it is copied. Once there is a cut, repair replaces absent nodes, and those may have the very commits that are missed.

## What "lacks" means
The first draft had three cases, for a history that is longer than the manifest's, shorter, or forked. It vetoed a site that had been restarted, had
written nothing, and was then put back: the archive knew of an epoch that the copy did not, and no commit was at stake. One rule does for all. The two
histories must agree on the cuts *before* the manifest's LSN, that LSN must not be annulled, and the cut must reach it in every group.

## How long to wait
| Wait for the store | Against |
|---|---|
| Until it answers | The store's outage would become the database's. |
| A fixed 10 s | Every failover takes that long while the store is frozen. |
| Not at all | Fencing takes milliseconds and four requests take a hundred, so the veto would never come in time. |
| **400 ms, within the old lease's 600; 10 s if some group has fewer than three processes that the last writer knew** | A power cut costs 10 s more while the store is away. |

A disk can be put back only under a new process, short of putting memory back too. So the long wait falls on just the recoveries that could need it.
`vouch` does not shorten it, since that is the word that the archive can prove false. An error from the store does not end it either: after a power cut
the network often comes up last.

In the simulator, with a store that is down, frozen or slow, the loss of the writer and a zone takes within 0.4 s of what it takes with a sound one.
Three in ten of the seeds that have an archive end by putting the whole site back to a copy that was made under load. Of the first 80 seeds, 22 did, and all were vetoed.

## Limits
- The archive lags by a second or two, and vetoes only what it has.
- If the store is silent for the 10 s, the volume opens. It then begins a new timeline and leaves the old one, but no alarm says so.
- What one claimant has learnt dies with it. Its successor must hear from the store again.
