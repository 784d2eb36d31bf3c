# W11111: after a renewal, a switchover ended busy sessions

Found by a model testing the gateway, on release 0.3.0.

## How it showed
Once the gateway's certificate had been renewed, switchovers ended anything from one to all of the older sessions, which were told that the certificate had changed.

## Cause
A thread then has two links to the new writer, and hears its news on one before the other. A session that found no suitable link with its certificate took any other at once, where its ticket was void.

## Fix
A session waits while a suitable node still has a link with its certificate. Otherwise the gateway ends it itself, and says why. A reader that only the writer can take stays there.

## Test
`a_session_waits_for_the_link_with_its_certificate_to_hear_of_the_writer` in `crates/gateway/src/routes.rs`. It was not run against the old code, whose interfaces it does not fit; the finder's script fails there, and passes now.
