# A short call can fail on `statement_timeout` while it waits for other clients' grouped calls

Found by a model that tried to break the fixes.

## How it showed
- **Promise:** 120, and `grouped-calls.md`: a call "leaves 250 ms before that runs out". It is what remains of W12310.
- **Steps:** default settings. Eight clients pipeline calls of about 20 ms. Four others pipeline calls of about 15 ms, on rows of their own, under a timeout of 500 ms. 1 to 2% of those get `57014`.
  With a timeout of 1 s and calls of 3 ms it showed in 1 of 2 runs, for one call. Calls that are too short for the watchdog's tick succeed, after up to 2.6 s for a pipeline.
- **Control:** ok with groups off, 0 of 1,180. **How often:** 2 of 2 runs. **0.3.0:** has it too (29 of 520).
- **Cause:** `reason_to_leave` only marks the call at the start of a pass. The batch is handed back after its time in the lane's queue, and after the whole wave: intake, rehearsal and real runs of up to 250 ms each.
  `resume_ungrouped` then charges all of that to the call. Charging at most the timeout less `MAX_PASS` would keep the page's word.

## Status
Open, with no attempt at a fix. [Its script](../../checks/known-bugs/W13603-other-clients-grouped-calls-use-up-a-short-calls-timeout.py) is expected to fail.
