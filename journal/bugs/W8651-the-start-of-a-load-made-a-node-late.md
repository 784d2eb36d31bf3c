# W8651: the start of a load made a node late

**Mended for the timing that showed it.** When every disk's syncs went from 1.5–15 ms to 20–200 ms, one node was late for 0.2 s. It lost four seats, and the volume gained a stripe.
`disks_that_are_all_slow_cause_no_repair_in_ten_minutes_even_while_a_zone_is_out` failed so once other changes had shifted its timing. The test is unchanged.

**Likely cause.** The others' windows still had many quick samples, so their medians lagged behind the load.

**Mend.** What is usual now takes each node's median, or that of its last three samples if that is more. This can only raise the limit.
A verdict may still rest on three samples, so chance can give a wrong one where syncs vary tenfold. How often has not been measured.
