# Recovery, repair and replicas on slow and one-way links

By a model testing the core, at abb38596. No confirmed commit was lost, and no read was wrong. All six finds cost availability.
The scripts need root, and W2401 and W2403 need `/dev/net/tun` too, with which `links_rig.py` delays packets. The causes are by reading; no patched build was tried.

### W2403 HANG: a writer whose link has a long delay refuses every login, and a sound replica never takes over
**Promise:** if the writer cannot commit, a replica that would end the stall takes over (P54, P43). **Needs:** an ordinary fault (delay on the writer's link).
**Shows:** Packets reach the writer 850 ms late. Expected: the replica takes over. Got: both nodes refuse every login for all of 40 s, and `status` says unavailable (3 of 3). At 700 ms the replica did take over (1 of 1). In one run with an open session that went on committing, `/writer` began to answer 503 at 300 ms, and logins failed from 550 ms, with no failover. **Control:** those packets are dropped, and the replica takes over. **In 0.2.0:** Yes (1 of 1).
**Cause:** `Rounds::confirm` in `crates/protocol/src/reads/lease.rs` gives no lease once a round takes longer than `LEASE`. But `Leader::appends` in `leader/sending.rs` sets `hears_you` by when a reply last came, however old it was. So no storage node is deaf, and `Suspicion::should_claim` in `failover.rs` has no ground against a stuck leader that all nodes hear. **Script:** `W2403-writer-with-a-late-link-serves-nobody-and-stays.py`

### W2402 HANG: after one burst of writes, a replica on a slow link goes on refusing reads
**Promise:** a replica stays within a second when healthy, and one that falls far behind rejoins at the head (P4, P90). **Needs:** a slow link, and plain use.
**Shows:** A replica that receives 20 Mbit/s keeps up with a load of a fifth of that. A burst of 14 MB should hold it up for about 7 s. Got: it still refuses reads after 50 s, having received about 130 MB where another replica needed about 42 (4 of 4; 4 of 5 with a burst of 8 MB). **Control:** no burst. **In 0.2.0:** Yes (3 of 4, with 8 MB).
**Cause:** `Freshness::poll_rewind` in `crates/protocol/src/reads/freshness.rs` takes 200 ms with nothing applied for a lost message, with no backoff. `Feed::handle_probe` in `feed.rs` then sets the cursor back to `applied`, though all since is still queued on the connection. The replica applies nothing while it reads those repeats, so it asks again. **Script:** `W2402-replica-on-a-slow-link-never-recovers-from-a-burst.py`

### W2400 HANG: a storage node on a slow link fetches the same slices again and again, and commits that need it wait
**Promise:** a slow or returning node fills its holes from its peers, and commits go on without a zone (P58, P57). **Needs:** a restart on a slow link, and then the loss of a zone.
**Shows:** A node misses 10 MB, and returns on 10 Mbit/s. Expected: it has caught up in about 10 s. Got: it is behind after 45 s and 56 MB, and with a zone lost an update gets no answer in 15 s (2 of 2). Other runs, one each: still behind after 74 s and 90 MB; at 20 Mbit/s, commits waited 34 s; at 50 Mbit/s, it received up to 94 MB for 30. **Control:** 200 Mbit/s, and a twentieth of the time: it receives 9 MB. **In 0.2.0:** Yes (1 of 1).
**Cause:** `Holes::act` in `crates/storage/src/node/holes.rs` sends another pull after a fixed `PULL_PATIENCE` of 120 ms, while a reply is up to 1 MB (`give` in `exchange.rs`). Below about 70 Mbit/s every full reply is late. Nothing bounds the pulls that are outstanding, so the repeats crowd out the new slices. Unlike in F4, the node reaches all its peers. **Script:** `W2400-node-on-a-slow-link-drowns-in-its-own-pulls.py`

### W2401 HANG: nobody takes over from a dead writer while storage's answers take over 0.6 s
**Promise:** a replica takes over by itself, and recovery waits only for lack of copies (P43, P47). **Needs:** a long delay between zones, and the loss of the writer.
**Shows:** Packets from two zones' storage reach the database nodes 650 ms late. An open session still commits. The writer is killed and started again. Expected: a slow recovery. Got: nobody claims in 40 s, and `status` says that recovery waits for 3 of 6 copies, though all six answer (2 of 2). **Control:** 200 ms. **In 0.2.0:** Yes (1 of 1).
**Cause:** `Follower::watch` in `crates/volume/src/following.rs` drops answers after `INQUIRY_TIMEOUT`, and `Suspicion::answer` in `crates/protocol/src/recovery/failover.rs` counts `ANSWER_LIFE` from the question. Both are a fixed 600 ms, so a later answer never counts. W577 is the like for the metadata store. **Script:** `W2401-no-failover-when-storage-answers-late.py`

### W2405 PROMISE: a relay that cannot reach its lane is kept, and every commit takes 0.8 s
**Promise:** the writer routes around a slow or dead relay in tens of milliseconds (P60, P11). **Needs:** relays, a zone out, and a cut among another zone's storage nodes.
**Shows:** With zone c out, zone a's storage nodes cannot dial each other. The writer reaches them all. Commits go from about 10 ms to 820, and stay there (2 of 2). A cut of one node alone did the same, for two of the zone's four (one run). **Control:** the same faults with `fan_out = "direct"`: 7 to 13 ms. **In 0.2.0:** Yes (1 of 1).
**Cause:** `Relays::handle_relayed` in `crates/protocol/src/commit/relay.rs` takes the relay's own reply as proof that it works. `Leader::ship_new` in `leader/sending.rs` ignores `should_bypass`, and `ship_late` heeds it only from the second resend. Each of those two waits grows with `mean_wait`, to `MOST_PATIENCE`. **Script:** `W2405-relay-that-cannot-reach-its-lane-is-kept.py`

### W2404 PROMISE: an urgent repair stays with a source on a slow link, though a fast one has the data
**Promise:** after a zone and a node, groups with three copies are repaired at full speed (P62). **Needs:** the loss of a zone and a node, with slow links out of another zone.
**Shows:** Zone b's nodes send 4 Mbit/s, and the volume has 120 MB. Every short group also has a source in zone a. Expected: commits resume in about 3 s. Got: no answer in 15 s (2 of 3). It depends on the sources that are drawn, so run the script several times: with other sizes and rates, 4 of 7 runs waited 10 s or more. One slow node alone cost 15 s in one run of two. **Control:** zone a cannot dial zone b at all: 2 s. **In 0.2.0:** Yes (1 of 1).
**Cause:** `Load::choose` in `crates/storage/src/peer/copy/sources.rs` weighs an offer by its bytes and its source's number of copies, and not by any rate. `Transfer::fetch_patiently` in `transfer.rs` gives a source up only if it makes no progress at all. **Script:** `W2404-urgent-repair-stays-with-a-slow-source.py`

## What held
- **Seven recorded runs,** on 9 or 12 storage nodes and 3 or 4 database nodes, with and without relays and `standbys = "always"`, all on the embedded metadata store.
  All 97,123 acknowledged transfers were on every database node at the end, and none of 249 refused ones. None of 116,576 reads was stale or went backwards, none of 924 snapshots was torn, and `verify` passed.
- Six of them drew 757 overlapping events: delays, slow links, loss, black holes for large packets, resets, one-way cuts, pauses, switchovers, emptied disks, and kills of the writer, nodes and zones.
  The cluster healed by itself after all 93 rounds, and no process died unasked. Three of the six also had reboots, a growing volume and an archive: no gap, and each restore had every transfer.
- The seventh had 25 rounds with bad links to one zone or two nodes, and then a change of writer. Commits paused for at most 1.5 s. Four rounds with a paused writer could not be timed, as the clients stayed on it.
- **30 replicas were cut off or slowed** for 4 to 35 s under truncations, rebuilds and reloads, often with a failover afterwards. All nodes then agreed. Their old snapshots gave their own rows (10), `72000` after the lease (7), or `40001` for a table that was made anew (13).
- One run each: the writer, a zone and a node lost together on links of 10 Mbit/s; standbys built on 20 Mbit/s with no commit waiting over 0.2 s; cold scans on 10 Mbit/s; and a writer whose large packets did not reach storage was replaced.

## Leads
- A writer whose large packets do not reach the metadata store had not handed over after 20 s in one run, as the store kept seeming to return. In two more it did within 60 s.
- With 600 ms to the embedded store, the writer says that the store "takes no writes", and does not hand over. `is_better` in `succession.rs` ignores failed writes.
- `switchover` chose a replica that lost 30% of its packets over a sound one, and commits fell to a quarter (1 of 1).
- By reading, `leader/ferry.rs` repeats its fetches every 250 ms, as W2400 does its pulls. And `plan_groups` prefers a standby however slow its link is.
- Not tried: etcd on slow links, more than 12 storage nodes, old disks, and segments over about 15 MB.
