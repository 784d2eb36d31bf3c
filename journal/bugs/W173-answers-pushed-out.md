# W173: requests could keep a replica that lagged a little from ever being fresh

## How it showed
It was found by reading, and shown on the replica's state machine alone. With an answer to a probe each millisecond, and batches that came 300 ms
after the answers that named them, the replica was never fresh again. It would refuse every read though it was well within its second.

## Cause
A replica keeps 64 answers while their batches are on the way, and dropped the oldest to make room. That was several seconds' worth until
[W31](W31-clock-that-stands-still.md) made each request ask for a probe. Each answer was then dropped before it came true. Answers overtake
batches when a neighbour passes those on, or when the writer holds them back from a slow link.

## Fix
The oldest and the newest answers stay. The one that goes is that whose neighbours are closest in time.

## Cost
None.

## Test
`a_replica_that_lags_stays_fresh_however_often_its_requests_make_it_probe`, in `crates/protocol/tests/rules/replicas.rs`.
