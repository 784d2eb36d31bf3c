# A storage node whose disk fails every read keeps its votes

Found by a model that recorded clients' requests under load and failing disks.

## How it showed
- **Promise:** 8, that a damaged disk neither votes nor answers until it has caught up. design.md excuses a bad block only because it "is rebuilt".
- **Steps:** twelve storage nodes, `repair_grace_s = 2`, light load. One node's reads all fail with `EIO`, while its writes succeed.
- **What happens:** after 60 s and over 220 failed repairs it has all its seats, beside three sound nodes of its zone. `status` says `DEGRADED`, but also "groups with 6 copies"
  and "Stop or replace no other node yet", and the log blames the peers: "a layer that a peer gave has a bad block". With zone a then killed, commits
  are acknowledged with that node as their fourth copy. No alert in `deploy/alerts.yml` names damaged segments. No loss was shown.
- **How often:** 3 of 3.
- **Control:** if the disk fails writes instead, it loses its seats in 3 s, 3 of 3.
- **Cause** (from the code): `Health` tells the leader nothing of damage, and `Holes::repair` (`storage/src/node/holes.rs`) copies again every 0.5 s with no limit.

## Status
Open, with no attempt at a fix. [Its script](../../checks/known-bugs/W13001-a-disk-that-cannot-be-read-keeps-its-votes-for-ever.py) is expected to fail.
