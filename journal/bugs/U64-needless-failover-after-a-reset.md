# U64: a writer that stalled as its connections were reset was replaced

## How it showed
A writer was paused for 0.7 s, which alone causes no failover. If the connections to it were reset at the same time, a
replica took over.

## Cause
A replica allows a silent writer 1.2 s, and only 200 ms if its port is closed. It took any broken link for a closed port.

## Fix
A link now also says whether its last attempt to connect was refused, or was closed before the greeting, as a proxy does
for a closed port. Only that shortens the replica's patience.

## Cost
A writer's death is known after one more attempt to connect. That runs alongside the 200 ms.

## Test
`a_link_that_breaks_is_not_called_refused_until_its_peers_port_closes`, in `crates/host/tests/real.rs`. The simulator
cannot show it, since its links break only with their port.
