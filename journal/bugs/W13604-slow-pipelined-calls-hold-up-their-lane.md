# Slow pipelined calls hold up the other clients of their lane

Found by a model that tested the fixes of grouped calls.

**How it showed.** A few clients that pipeline calls of 5 to 25 ms cut their lane's short calls to between 1/25 and 1/45 of their rate with groups off, with waits of 0.3 to 2.6 s.

**Cause.** A connection puts up to 64 calls into a group, and only the watchdog's 250 ms bounded a pass over them. The lane runs one group at a time, so every other client of it waited.
An ordinary connection that computes for 2 ms loses its loop to another thread, and holds up nobody. A statement was kept out of groups only after 32 bad ones, which at that pace takes many seconds.

**Fix.** A pass that has lasted 2 ms begins to meter the thread's CPU time (`Meter` in `sql/src/group/limits.rs`). A connection may use half a millisecond for each call, and 2 ms more.
Beyond that its later calls leave, and it runs its next 256 requests by itself. So the lane runs about three in 256 of such calls.
It takes two long readings. The first version acted on one, and on a crowded virtual machine it once took payments of some microseconds for slow.

We rejected two other designs without building them. Time by the wall clock would empty groups whenever the machine is crowded. Running one slow call in each wave would still make each short call wait for one.

**Test.** `a_pipeline_of_slow_calls_leaves_the_lane_after_its_first_few`, in the server's `grouped_calls.rs`. It counts the calls that groups answer, and was not run on the old code.
