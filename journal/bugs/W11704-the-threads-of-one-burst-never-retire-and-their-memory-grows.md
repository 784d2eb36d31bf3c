# The threads of one burst of statements never end under a light load, and take the writer to gigabytes

Found by a model testing at the limits.

## How it showed
**Kind:** promise (memory past its budget).

**Promise.** A database node needs `cache_mb` plus `client_memory_mb`, and some to spare (`docs/operate/sizing.md`). W9621 admits 2 GB more while a writer is overloaded.
This outlasts the overload, and is larger.

**What happens.** 600 sessions each run one statement of 40 ms that does not yield, and leave. Four sessions then update one row each, with a computed value.
The writer keeps 360 to 550 threads for as long as those four go on, and grows from there to 3.3 or 4.8 GB, with a cache of 64 MB, a budget of 256 MB and nothing charged.
With the allocator's settings that W9621 advises, this load kept 300 threads and 0.6 GB. But in one run with those settings, 600 sessions of bulk writes reached 6.6 GB after such a burst, against 1 GB without one.

**It needs** one burst, and then statements that now and then compute for over 4 ms.

**Shown** 2 times of 2. **Control:** the four sessions without the burst keep 40 threads and 0.6 GB.

**Cause.** `EventLoop::hand_over` (`crates/server/src/event_loop.rs`) wakes the spare thread that has waited longest, by `vacancy.notify_one()`. So the spares take turns,
and none waits the 10 s of `SPARE_LIFETIME` in `wait_for_vacancy` while there is one hand-over in 10 s for each. Every one of them then fills a heap of its own. Waking the newest spare would let the others end.

## Status
Open, with no attempt at a fix. [Its script](../../checks/known-bugs/W11704-the-threads-of-one-burst-never-retire-and-their-memory-grows.py) is expected to fail.
