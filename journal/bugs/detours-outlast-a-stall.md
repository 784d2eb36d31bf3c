# A stall of all disks left a large fleet's batches on detours

**Found by** the scenario `a_stall_does_not_slow_the_batches_that_follow_it`, once unrelated changes had shifted its timing. Which change did that was not traced.

**How it showed.** After 48 nodes' fsyncs had taken 0.3 s for a moment, a commit's median stayed at 10.7 ms where it had been 8.6, and its p99 at 15.8 where it had been 11.1.

**Cause.** The leader sends a node's slices directly if that node is silent while its relay answers, and keeps to that for 10 s. Disks that end a stall at different times look just the same. So most nodes got a detour, and every batch cost the writer that many more messages.

**Fix.** An acknowledgment which reports a slow fsync ends its node's detour, since the disk explains the silence. In the scenario that happens 35 times, and the waits return to 8.6 and 11.2 ms.
The cost is that a node with both a slow disk and a bad route keeps no detour, and gets its slices only when they are resent.

**Test.** That scenario, unchanged.
