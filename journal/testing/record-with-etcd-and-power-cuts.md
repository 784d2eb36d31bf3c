# The record, with real etcd, power cuts, and full, hung and failing disks

Release 0.2.0 (9a1d0d8e). No confirmed commit was lost, and no read was wrong. All four finds are about a node that has stopped being the writer.
The scripts need root. The recorder's extensions are in `record/`.

### W1002 HANG: a writer that hands over for want of the metadata store keeps its clients, and answers every write with `57P03`
**Promise:** runbook § MetadataUnreachable: "Commits and reads go on" (P72, P74). sql § Retrying: a former writer gives `25006` or `57P01`, "Connect again", while a write that got `57P03` is only tried again (P177). **Needs:** an ordinary fault.
**Shows:** The writer alone is cut off from the store, and hands over by itself. A client that could commit until then retries on its connection. Expected: `25006` or `57P01`. Got: `57P03`, "this replica is too far behind the writer", about 148 times in 30 s (where the script stops), beside a successor that commits. 3 of 3. With the writer cut off from storage instead, each write waits about 25 s for `58030`, and the connection stays too (2 of 2, no script). A client that reconnects after any class 57 error, as examples/README advises, escapes the first form; that list lacks `58030`. **Control:** `switchover`: `25006` at once.
**Cause:** `Session::fail` in `crates/sql/src/session/mod.rs` ends a session on a former writer only for `25006`. The node cannot find its successor, so the statement fails earlier, in `refresh_catalog` (`Transaction::snapshot_now`). `Db::keep_watch` in `crates/ledgerline/src/node/db.rs` sends clients away only while the node still leads. **Script:** `W1002-former-writer-keeps-its-clients-retrying.py`

### W1003 PROMISE: an idle snapshot on a replica ends with `40001` once that replica has been the writer
**Promise:** checks/PROMISES 90: "On a replica it outlives failovers" (P94). **Needs:** an ordinary fault.
**Shows:** A `REPEATABLE READ READ ONLY` report on a `last_resort` replica sends nothing. The writer is killed and restarted, so the replica takes over and hands back by itself. The report's next statement gets `40001`. 3 of 3, and once more by `switchover`. A8's entry mentions this for a snapshot that is *used* meanwhile, with no script. Its cause is not A8's. **Control:** another replica takes over.
**Cause:** `Transaction::refresh` in `crates/engine/src/transaction/mod.rs` binds a replica's transaction to the new term, and gives `Deposed` once that ends, though its snapshot is durable. `Session::rest` reaches it through `release_old_view` while the client is silent. **Script:** `W1003-a-term-as-writer-ends-a-replicas-idle-snapshot.py`

### W1000 PROMISE: each automatic hand-over doubles the node's next wait, even if it succeeded
**Promise:** a writer without the store "hands over in about ten seconds" (P74); a `last_resort` one after 5 s (P97). **Needs:** an ordinary fault, repeated within 20 minutes.
**Shows:** Four cuts from the store took 9, 14, 24 and over 35 s. 2 of 2. A `last_resort` writer stayed 5.5, 10.5 and 20.4 s (1 of 1). By the code it reaches ten minutes, with no repair meanwhile. **Control:** the node is restarted in between: 8 or 9 s each.
**Cause:** `Succession::poll` in `crates/protocol/src/recovery/succession.rs` doubles `evidence` against a successor that fails, but does not reset it after one that worked. **Script:** `W1000-each-hand-over-doubles-the-next-wait.py`

### W1001 PROMISE: after a failover takes a `DROP DATABASE` back, any error in that database ends its session on the former writer
**Promise:** an unacknowledged transaction is "wholly absent" (P3, P6, P142). **Needs:** a rare mixture. It was a lead of record.md.
**Shows:** The `DROP` waits for storage while a login to that database waits behind it. After the failover the database is there, but in a new session on that node `SELECT 1 / 0` is fatal. 3 of 3. **Control:** no such login.
**Cause:** `CatalogCache::committed` in `crates/catalog/src/cache.rs` does not clear `is_dropped` when it reuses a known catalog. `Session::fail` reads it. **Script:** `W1001-lost-drop-database-makes-every-error-fatal.py`

## What held
Eight recorded runs, 32 minutes of load, the longest 12 minutes, on 6 to 12 storage nodes. Two had three real etcd members. 228 rounds of faults, with 137 shutdowns of one or all file systems without a flush, 19 fillings and 11 hangs of disks, 63 emptied disks and 16 rebuilds of the metadata.

- **Requests:** 106,063 confirmed, 33,123 refused and 1,850 with no outcome. 54,163 reads, 37,634 answers against exact models, 93,482 streamed transactions, 126,313 answers of `pg_xact_status`, 20,148 checks of foreign and unique keys, and 24 restores. 193 statements failed for want of a page or of room, and their transactions went on from a savepoint.
- **Four of the eight runs print FAIL, each for a mistake of the recorder's,** since mended. Two lacked a replica identity (`55000`, rightly). Two had unmounted the archive before their restores, so those eight restores were not judged. No other rule failed in them. A ninth run was thrown away, as it ran `rebuild-metadata` with the store stopped.
- **Probes:** 118 standing mazes of cuts that left some node able to commit, with and without relays. 16,971 duplicate keys in a table far larger than the cache, over 27 changes of writer, were all refused. Ten kinds of statement under 86 switchovers never both failed and took effect. DDL that a failover took back left nothing in the caches (21 queries).

| Promises | Verdict | Note |
|---|---|---|
| P74, P97; P94; P177; P142 | **broken** | W1000, W1002; W1003; W1002; W1001 |
| Those that `check.py`'s `RULES` name, such as P1-P4, P6, P12, P13, P15, P22-P25, P83-P88, P98-P100, P104, P106, P107, P110-P112, P114-P119, P121, P218-P220, P228 | held | The record, under the new faults. The triggers of A1 to A10 were not rerun. P3 and P6 but for W1001 |
| P17, P37, P38, P46, P47, P50, P53, P73, P80, P93, P103, P187, P198-P200 | held | The record. P38 only that `53100` came with three full disks and left nothing. P93 met `72000` |
| P18, P29 | held | As far as a client sees |
| P43, P54, P57, P60, P62 | held | Mazes, and hung and full disks. That commits resume, and not how fast |
| P5, P34-P36, P49, P56, P61, P68, P72, P79, P82, P90, P92, P96, P101, P113, P123 | held | One probe each. P49 for two of its waits. P72 without its headroom, and but for W1002. P90 only the rejoining |
| P7, P20, P21, P30, P32, P33, P48, P78, P91, P95 | not judged | No client sees them |
| P8-P11, P14, P44, P45, P59, P63-P66, P105, P108, P109, P120, P159, P188, P215, P216, P329-P333 | not judged | Speed and scale: the machine's load reached 200 |
| P26, P39-P42, P52, P75, P81, P166, P176, P282 | not judged | Not provoked |
| The rest of record.md's last three rows | not judged | They need PostgreSQL, other drivers, proxies, S3, `import`, upgrades, or operators' and security checks |

## Leads
- record.md's slow stream at `spill_bytes = 1`: by reading, `Decoder::decode_commit` decodes one overflow run for each `next`, and each `next` waits for a batch to be durable. Not measured.
- A4 through a switchover did not show in 86 switchovers. A2 through SIGTERM or a cut, and `n_live_tup`, were not tried.
- recovery.md's leads: its first is the record above. Its other three look like F2 and T102, and were not run.
- By reading, `NOTIFY`'s `ORDER_LOCK` is a session lock, so `revoke_session_locks` may end a notifier at a switchover with "a failover ended its advisory locks".
- By reading, a routine that loops on `EXCEPTION WHEN serialization_failure` would spin for ever once its node is deposed.
- Hung disks here hang only writes. Reads that hang, and sectors torn by a power cut, were not tried.
