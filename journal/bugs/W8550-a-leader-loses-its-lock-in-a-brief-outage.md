# W8550: a leader loses its advisory lock in a brief outage

Found in [a try of revocation, logins and vanished clients](../testing/revocation-logins-and-vanished-clients.md).

## How it showed
A client that held only `pg_advisory_lock(1)` was ended after 2.4 s of silence if a candidate waited for that lock. It had had 75 s, and its heartbeats were timed for that.

## Cause
The watch for vanished clients counted every wait.

## Fix
Whoever holds or wants a lock for its session is not in the way of that lock's waiters. It is still ended if somebody waits for its transaction.

## Test
`a_leader_and_its_candidates_keep_their_places_through_an_outage`, and the session locks of `a_holder_is_ended_only_if_it_has_vanished_and_another_waits_for_it`.
