# A writer that is starved of CPU in slices of half a second keeps its role for 15 s or more

Found by a model that recorded clients' requests under faults.

## How it showed
- **Kind:** promise.
- **Promise:** 107 and `monitoring.md`: a starved writer hands over within about 5 s.
- **Needs:** a writer that gets a tenth of its time in slices of 0.55 to 1 s, by SIGSTOP and SIGCONT, as under a quota with a long period or on a host that keeps stalling. That is too little silence for a failover.
- **What happens:** commits run at a tenth of their rate beside two idle replicas. The role moved after 15, 28 and 30 s, and twice not in 40 s.
- **Shown:** 5 of 5 times.
- **Control:** with the same tenth in slices of 50 ms, it handed over after 4 s.
- **Cause:** `Samples` (`sickness/vitals.rs`) counts twelve samples instead of three seconds, and each pause stretches a sample, so the sign takes up to 12 s. The logs also show offers that came to nothing.
  By reading, a trial must come back within `TRIAL_LIFE` (`comparison.rs`) and an offer within `OFFER_LIFE` (`volume/src/following.rs`), which a few pauses outlast, and each miss lengthens the wait before the next try.

## Status
Open, with no attempt at a fix. [Its script](../../checks/known-bugs/W11400-a-writer-that-is-starved-in-long-slices-keeps-its-role.py) is expected to fail.
