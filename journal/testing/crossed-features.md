# Generated histories in which the features meet

`differential::crossed` draws 24 histories of 120 steps from the grammar in `crossed.txt`. They cross partitions with reordered columns, a domain, a composite type, writable views, policies,
triggers and `COPY`, by three roles, with DDL between the writes and a restored dump halfway. Each answer, and all rows after each step, must be PostgreSQL 15's. `ledgerline_verify` ends each half.

**On 0.2.0 it finds one of the known bugs,** Y22, in 3 of the 24 histories. A history ends at its first difference. The grammar has one session, no functions that run DDL, and no whole rows in rules,
which most of the others need. `differential::partitions` has the last. With the fixes, 96 histories showed no bug.

## Leads from a run of the cluster tests on a starved machine
Four failed at a load of 250 to 370 on 32 cores. None has been traced.
- `a_job_queue_finishes_every_job_through_a_failover`: workers ran for three minutes after the failover, and not every job had succeeded. The library can mark a cancelled job as aborted, which the test never retries,
  but the jobs' states were not kept. Ten runs at a lower load passed.
- `a_clone_and_a_restore_after_an_orderly_stop…`: the archive lacked the last commit of a writer that was told to stop. That wait is bounded.
- `one_client_cannot_stop_the_others` (N143), and `commits_go_on_beside_a_client_that_hoards_memory…`, with 7.5 s between commits.
