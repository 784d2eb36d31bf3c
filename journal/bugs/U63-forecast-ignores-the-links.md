# U63: the forecast of the wait after the loss of a zone and a node ignores slow links

## How it showed
On links held to 100 Mbit/s, `status` foretold a wait of 6 s, and commits waited 12.6 s. The gap grows with the size of a segment.

## Cause
Until a node has taken a copy that commits waited for, it reports the rate of its disk.

## Fix
Each node [times its link with a short burst](../standbys.md#the-forecast). The first test slowed the links only after it had taken the forecast, which no fix could have passed. It now slows them from the start.

The kernel's own estimate for each connection (`delivery_rate`, as `ss -ti` shows it) was tried as a source that costs nothing. After a load of 120 MB it gave
87 to 147 Mbit/s for the writer's six busy links, which is near enough. But it marked all six as limited by the application, so they are only lower
bounds, and cannot be told from fast links that carry little. And the three spare nodes, which would take the copy, had no traffic to measure.

## Cost
A link is full for a moment, about once an hour.

## Test
The outside check's `forecast-slow-links`, which slows each storage node's link.

The script that showed the bug held one loopback, which all nodes share, to 100 Mbit/s, and took the forecast 5 s after its load. It passed because the links had been timed while the load filled them: `status` foretold 24 to 62 s for a wait of 12 s.
With the forecast taken two minutes later, `status` had found the link's 12 MB/s within 45 s, and foretold 9 s for waits of 11.7 and 11.8 s. The script was then removed.
The forecast does not allow for a link that several copies share.
