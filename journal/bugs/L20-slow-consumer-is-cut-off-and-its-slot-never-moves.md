# L20: a slow consumer that reads and confirms all the time is cut off after a minute, and its slot does not move

Found by a model testing imports and change streams.

## How it showed
**Promise:** docs/replication.md, "Out to a program", as L5. **Needs:** plain use.
**Shows:** With default settings and a backlog of 200,000 rows, a consumer reads 50 messages a second and confirms each transaction. It is disconnected after 71 s. Of the 700 transactions that it confirmed, the slot has none, so each new connection starts at the same place. PostgreSQL keeps it, and its slot has 787 of 787 (2 of 2). **Control:** the backlog fits in the socket.

## Cause
`Sender::flush` gives one write `wal_sender_timeout` to end, whatever the consumer has said meanwhile. The kernel reports room only once a good part of its buffer has drained. Reading the last replies would mend L5, but not this.

## Fix
As for L5. The wait for room times out only if the consumer has also been silent for all of `wal_sender_timeout`.

## Test
`slow_consumers::each_confirmation_is_heard_while_the_socket_is_full`. The timeout itself was checked by the reproducer, which takes 80 s.
