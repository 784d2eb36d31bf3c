# W8551: a lossy link passes for a dead machine

Found in [a try of revocation, logins and vanished clients](../testing/revocation-logins-and-vanished-clients.md).

## How it showed
Of 40 live holders behind a link that lost 20% of packets each way, 18 were ended within 40 s. [The decision](../vanished-clients.md) has the figures for each rate.

## Cause
Linux answers two keepalive probes a second, so 2.4 s holds about three chances. The trial was repeated every second for as long as the wait lasted.

## Fix
In part. A client that misses two probes and then answers gets 10 s. One whose first losses are three answers in a row is still ended, and its transaction is rolled back.

## Test
`a_client_that_has_answered_after_lost_probes_is_given_longer`. The server cannot tell the remaining case from a dead machine by these probes, so it has no test.
