# W11100: a reader moved to a standby region, and read older data

Found by a model testing the gateway, on release 0.3.0. It was a wrong answer.

## How it showed
A gateway listed the nodes of both regions. When the source's replica was killed, its readers went on at the standby, and a counter that they had been watching fell.

## Cause
No position moves with a session, because every replica catches up with its writer before it reads (R10). That is true only within one cluster. The gateway could not tell clusters apart, and a ticket was good on any copy of the volume.

## Fix
A ticket is now void in another cluster (W11101), which alone makes the answer right. To keep such readers alive too, a heartbeat names its cluster. A session stays in the cluster of its login, and falls back to that one's writer. New sessions go to the cluster that last had the writer. The cost is that a planned move between regions now ends a gateway's sessions, with `57P01`.

## Test
`a_reader_stays_in_its_cluster_and_new_ones_go_to_the_writers` in `crates/gateway/src/routes.rs`, and the test of W11101. It was not run against the old code, whose interfaces it does not fit; the finder's script fails there, and passes now.
