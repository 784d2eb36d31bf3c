# While a zone is out, one voter whose large packets are lost stops a busy writer for over a minute

Found by a model that recorded clients' requests under faults.

## How it showed
- **Kind:** hang.
- **Promise:** 106 and 157, that a voter which commits wait for loses its seats to standbys in about a second. The design also says that a copy which gains nothing for 5 s counts as away.
- **Needs:** twelve storage nodes, a zone out with all 24 standbys ready, a wrong MTU on one more node, and a few hundred small commits in flight.
- **What happens:** commits stopped for 36, 36, 76 and over 30 s, with 12 groups. The node was found stuck anew after 10, 20 and 40 s, and a few groups moved each time. More groups should need more such steps, of up to 80 s each, but that was not run.
- **Shown:** 4 of 4 times.
- **Control:** with 12 commits outstanding, commits went on within 1 s.
- **Cause:** the heartbeats of `send_around_slices` keep the node from being silent, so `StandIns::plan` (`fleet/stand_ins.rs`) seats nobody. It is not late either, since `Promptness` takes a sample only when a slice is acknowledged.
  That leaves `judge_progress`. `voters_that_hold_up_the_log` (`leader/upkeep.rs`) names only the groups of the oldest batch. So when those have moved, `CatchUpProgress::review` (`fleet/progress.rs`) sees a new task, clears the verdict, and doubles its patience.

## Status
Open, with no attempt at a fix. [Its script](../../checks/known-bugs/W11403-a-voter-whose-large-packets-are-lost-stops-commits-beside-ready-standbys.py) is expected to fail.
