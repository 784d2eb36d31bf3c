# Upgrades without a stop

**Decision.** A release reads two wire versions, and sends the older until the writer has found that every node reads the newer and has recorded that in the metadata.

## The problem
Nodes refused any peer of another wire version, so each release that changed a message stopped the cluster. Nearly every release has changed one.

## Options
| Option | Verdict |
|---|---|
| Only tagged messages, which tolerate new fields | They cost more on the commit path, and do not help when a message's meaning changes |
| Each link speaks the lower of its two ends' versions | This was our first design, and it is wrong here. Relays and replicas pass frames on unread, so a new node's reply can reach an old writer over links that it knows nothing of |
| The operator pins the version, rolls, and then rolls again without the pin | Twice the restarts, and a forgotten pin shuts the node out |
| A command that finishes the upgrade | It keeps the way back open for longer, but every new cluster would need it too |
| **The writer raises the version once all nodes answer that they read it** | There is no way back after the last node. A node that is down holds the old version in force, which harms nothing |

A node that restarts sends the older form until it has read the metadata, so receivers always take both. If a node is put back just after the writer has asked it, its new connections are refused. Those that it has already made stay open, and it drops what it cannot decode. A release that changes only a message's meaning would have to close them.

A review found a gap by reading, which opens only when a release first deletes an old form. During the move from N+1 to N+2, an N+1 node that restarts sends N's form until it has read
the metadata, and N+1's commands always do, but N+2 cannot read it. So the old form of a message to the metadata store, or from a command, must stay for one release more.

## The check
`make check-upgrade` patches this tree into a release whose acknowledgments this one cannot decode, and moves a cluster to it under payments and look-ups.
In one run on a machine with a load average of 180, at 1,000 payments a second, all 60,186 were found after 18 restarts of 13 nodes. The longest pause in commits was 423 ms.
