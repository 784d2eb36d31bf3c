# A try of moving seats away from slow voters

A model that had not written [the change](../slow-voters.md) tried it, on a machine of 32 cores with a load of 30 to 130.

| Try | Result |
|---|---|
| Simulator seeds 8650000 to 8650599, before the mends | All passed. 50 of them moved a seat that commits waited for. |
| Seeds 8651000 to 8651099, after both mends | All passed. |
| A zone and the writer are lost as a seat moves, 60 timings | Commits went on unaided. |
| A zone is out, and a node and the writer are lost as a seat moves | [W8650](../bugs/W8650-empty-groups-left-a-tie.md) |
| All disks become slow together | [W8651](../bugs/W8651-the-start-of-a-load-made-a-node-late.md) |
| The metadata is rebuilt after a voter has become a standby | Every commit was kept. Recovery asks for `vouch`, as after any such rebuild, which the first version of the test forgot to give. |
| One disk is slow every other three seconds | Its seats moved once. |
| Slowness goes round six nodes twice, with a zone out | Each turn cost 0.69 s, and the volume gained one stripe in all. |

With three nodes in a zone and a zone out, one verdict doubles a volume of one stripe for good: 400 groups became 800 on real processes. The new groups are empty, but get standbys.

A cluster with nodes of the earlier build was not run. By reading, the change adds no field to a layout or an assignment, and only `status` gains an optional one.
