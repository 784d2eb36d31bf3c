# W2400: a storage node on a slow link fetches the same slices again and again, and commits that need it wait

Found by a model testing recovery and repair on slow links.

## How it showed
**Promise:** a slow or returning node fills its holes from its peers, and commits go on without a zone (P58, P57). **Needs:** a restart on a slow link, and then the loss of a zone.
**Shows:** A node misses 10 MB, and returns on 10 Mbit/s. Expected: it has caught up in about 10 s. Got: it is behind after 45 s and 56 MB, and with a zone lost an update gets no answer in 15 s (2 of 2). Other runs, one each: still behind after 74 s and 90 MB; at 20 Mbit/s, commits waited 34 s; at 50 Mbit/s, it received up to 94 MB for 30. **Control:** 200 Mbit/s, and a twentieth of the time: it receives 9 MB. **In 0.2.0:** Yes (1 of 1).

## Cause
`Holes::act` in `crates/storage/src/node/holes.rs` sends another pull after a fixed `PULL_PATIENCE` of 120 ms, while a reply is up to 1 MB (`give` in `exchange.rs`). Below about 70 Mbit/s every full reply is late. Nothing bounds the pulls that are outstanding, so the repeats crowd out the new slices. Unlike in F4, the node reaches all its peers.

## Fix
A peer whose answer is overdue is sent only empty pulls, until it answers (`storage/src/node/pulls.rs`). If a late answer is still the first to bring its slices, asking others gained nothing, so later pulls are given twice that time.
On real processes the node now receives 13 MB for the 10 that it missed.

## Test
`a_node_on_a_narrow_link_fetches_little_more_than_it_has_missed`, in `crates/sim/tests/scenarios/slow_links.rs`.
