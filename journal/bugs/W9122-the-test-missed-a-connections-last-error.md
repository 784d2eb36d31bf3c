# W9122: the gateway's generated test missed a connection's last error

This was a fault of the test, and not of the gateway.

## How it showed
The test failed in 8 of 26 runs on a crowded machine, with "a connection ended without a word".

## Cause
With more printed, all five such endings came in the step that drops prepared statements, while the writer was killed or paused. The Rust driver sends a `Close` for a dropped statement,
and discards the reply. If the node is lost just then, that reply is the gateway's `08007`.

## Fix
The test keeps the last bytes that each connection has received, and reads the error there if the driver has none. A connection that really ends without one still fails it.
Its steps, faults, seed and excuses are the same. It then passed 21 runs of 21, seven at a time.
