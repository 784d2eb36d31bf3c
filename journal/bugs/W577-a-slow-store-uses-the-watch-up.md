# W577: a slow store uses a holder's watch up

## How it showed
By script, in a review of W574 to W576. Every answer of the store to a database node was delayed, and nothing was put back. Each case ran twice for 300 s, at delays of up to 3 s.
The table gives the longest delay at which both runs opened the volume.

| | Before W574 to W576 | With them | Now |
|---|---|---|---|
| A new volume | 1.8 s | 1.25 s | 1.8 s |
| A failover with three copies | 1.8 s | 1.4 s | 1.8 s |
| Three copies and a `vouch` | 3 s | 1.8 s | 3 s |
| A failover with six copies | 1.8 s | 1.8 s | 1.8 s |
| A restart of every database node | 1.6 s | 1.6 s | 1.6 s |

## Cause
A holder without a lease writes nothing once ten seconds have passed between two of its looks at the store (R13).
The maker of a volume began its watch before it marked the store, which takes about eight calls.
And every holder makes its other calls between its looks, one after another. Since W576 the look's own time counts too, and since W574 a `vouch` is read by those calls.

## Fix
The maker begins its watch after the mark, just before it writes the volume. A pause from then on still ends the watch.

A holder also has a second task, which does nothing but look whenever the watch is three seconds old (`keep_looking` in `volume/src/recorder.rs`). It ends the epoch if it finds a successor.
That is safe because it is the usual look: it prolongs only a watch that has not lapsed, only if the store names this claim and is no older than the holder knows, and only to the time at which it was asked for.
So the watch still means that no ten seconds passed without such a look. The task writes nothing and begins no watch. While there is a lease, or the store is quick, it makes no call.

The first of these widened [W720](W720-a-maker-began-its-watch-twice.md).

## A very slow store
At 3 s a call, each claimant gave up after 4 s, just before the answer to the write of its cut. The cut had landed, so the limit was never doubled.
A claimant now adds the time that its claim took. That mends the embedded store. With etcd a database node also gave each call one second, so that a lost call would not hold a failover up.

A read now outlives the call that gave it up, and its late answer raises the limit to four times its delay, up to 16 s. A prompt answer, or silence for the whole limit, puts it back to one second.
Writes need no such care, as one that is given up still lands, and the next read finds it. The test, with real etcd behind a delay of 1.25 s, is `a_client_in_a_hurry_reads_and_writes_though_every_answer_is_late`.

## Test
`a_volume_is_made_on_a_slow_store` and `three_copies_suffice_on_a_slow_store` fail without the two fixes, and `a_failover_ends_on_a_very_slow_store` without the last.
`old_metadata_is_refused_by_a_deposed_writer_whose_store_is_slow` tries to turn the extra looks into a loss, and passes with them and without. All are in `crates/sim/tests/scenarios/watches.rs`.
