# The fixes of the gateway

A model that had not written the code tried 64e30092 on real processes, with four cores of a busy machine. It found [W13500](../bugs/W13500-a-ghosts-timeout-ended-the-moved-session.md), [W13501](../bugs/W13501-a-cancelled-begin-split-a-transaction-during-the-upgrade.md), [W13502](../bugs/W13502-without-the-store-a-hiccup-ended-readers.md), [W13503](../bugs/W13503-a-changed-list-of-endpoints-voided-tickets.md), [W13504](../bugs/W13504-an-old-copy-of-the-store-revived-a-session.md), [W13505](../bugs/W13505-after-a-refill-two-nodes-shared-pids.md), [W13507](../bugs/W13507-a-cancel-during-a-stall-ended-a-tied-session.md).

## What held
- **The fixed bugs' own scripts:** 23 of 23 pass.
- **Two records** (`checks/record --gateway`) pass: 240 s with etcd (seed 13500, 30 strikes), and 300 s with the embedded store (seed 13501, 40 strikes). They had outages and refills of the store, gateways killed, paused and cut off, and 59,455 acknowledged transfers.
- **Held requests:** with the writer killed or paused, 0 of 102 ran after a cancel, a Terminate, a close or a reset, at 10 bytes to 3 MB. Over 25 switchovers, of 351 cancels and 136 departures, none began over 10 ms after its client gave up, and no `57014` had committed. (In one of three hand-timed switchovers all nine requests ran. My script probably missed the window, which is why I then measured the times.)
- **The replicas' address:** 69 statements and replication commands were refused or allowed alike on a replica and on the writer, but for three: two `pg_*_lsn` functions, and an advisory lock, which on the writer meets the writers' locks.
- **Rolling upgrade from 0.3.0,** one run, through an old and a new gateway: 2,500 acknowledged inserts, none lost, no refused one present, no stale read. Sessions ended only with `57P01`. A reader can end twice where upgrade.md says once, if it reconnects to a replica that is still old.
- **The store:** sessions and logins went on through an outage of 12 s. In 12 plain refills no session lost its ticket. With a hung store a move ended after 10.2 s, as documented.

## Leads
- A session that has no node while the store is refilled is told that its ticket "is another cluster's…" (seen once, just after a switchover). The manual does not list it.
- A copy of the disks at the *same* address of the store keeps the original's keys, and its cluster id, so a gateway cannot tell it from the original. Not tried.
- `learn` checks only the first key. After a restored snapshot, tickets signed by a later, lost key are not signed anew.
- Every move of a request of 32 KB or more sends the client the `DEBUG` probe at once, even on a healthy cluster. Nothing checks `is_between_messages` before that probe.
- A direct login before a node's first claim draws from block 0, which all nodes share.
- **The list of ends grows with ended sessions,** against the design's claim. A client that hangs up behind a query is never recorded (so its ticket stays good), and leaves a gap. With every other client doing so, the register had 883 KB after 321,457 logins in 5 minutes, against 182 bytes in the control. Each node reads it every second, and each move waits for it. Nothing broke with etcd's default limits, since larger values are split. It failed only when I lowered etcd's `--max-request-bytes` below the size of a part, which is my rig's doing, so **W13506 is not a find**, and has no script. I did not measure moves at that size.
