# Restores with etcd, keys, certificates, the console, and Debezium (0.2.0, 9a1d0d8e)

Eleven finds. None loses a commit from a volume. Each script begins with its id; the new rig is `connectors_rig.py`.

### W1200 SECURITY: the console and the log show whole rows from a subscription's error
**Promise:** P292, P313 (`last_error` is for superusers), P314. **Needs:** plain use: any row that stops a subscription or an import.
**Shows:** a check refuses a replicated row. Its card number is in `/api/status`, for a holder of `console-token` alone, and in the node's log (2 of 2). **Control:** a client inserts the same row.
**Cause:** `Launcher::start` (`sql/src/replication/subscriber/launcher.rs`) reports `spell_out(&error)`, with DETAIL and CONTEXT. `run_subscriptions` (`server/src/lib.rs`) logs that as a warning, and `Recent::on_event` (`ledgerline/src/node/logging.rs`) keeps every field but `statement`.

### W1206 WRONG: `ledgerline psql` runs its statements on another server if `PGSERVICE` is set
**Promise:** docs/cli.md, "A SQL prompt on the writer"; P297. **Needs:** plain use, from a shell that is set up for the old PostgreSQL.
**Shows:** `ledgerline psql --dir D -- -c "DELETE FROM payments"` exits with 0, and has emptied PostgreSQL's table, without TLS (2 of 2). **Control:** no `PGSERVICE`.
**Cause:** `psql` (`ledgerline/src/commands/clients.rs`) steers libpq by variables, which a service outranks, and clears none. By reading, `PGHOSTADDR` redirects too, and libpq 15 would give that server the superuser's password if it asked for one in the clear.

### W1202 PROMISE: `import` on a restored copy claims the original's slot, and its advice then drops it
**Promise:** P212, P227. **Needs:** an operator's step: a rehearsal on a clone during an import.
**Shows:** `import` on the clone fails with "keeps trying until you use --abort". `--abort` there waits, and at the original's next switchover drops the source's slot. The original's subscription stops for good with `42704`, so all must be copied again (2 of 2). **Control:** `--abort` alone, which is refused.
**Cause:** `Import::subscribe` (`ledgerline/src/commands/import/mod.rs`) always runs `ALTER SUBSCRIPTION … ENABLE`. `alter` (`sql/src/ddl/replication/subscription.rs`) takes that for the operator's word that no other cluster reads the slot, and stores the new cluster's id.

### W1201 WRONG: an update that waited across `RENAME VALUE` is streamed with a label that the row never had
**Promise:** P218, P221. **Needs:** plain use: a rename of an enum's label beside a statement that waits or runs long.
**Shows:** the row goes from 'open' to 'paid'. The stream's last update says 'done', the label's former name. A PostgreSQL subscriber that has had the rename does not get that update (2 of 2). PostgreSQL as the source was not compared. **Control:** the update begins after the rename.
**Cause:** the description, with the labels, is made when the statement is planned (`planner/src/bind/write_rules.rs`, `describe_if_captured`). `ADD VALUE` and changes of attributes wait for the table's writers, but `RENAME VALUE` does not. An open transaction's increments were streamed with the old label too (seen once).

### W1210 WRONG: with a restored cluster's file, `status` and `psql` take the old cluster's writer for their own
**Promise:** P212. **Needs:** an operator's slip: the new file keeps a database machine and the secrets, and that node still runs the old cluster. The guide says to use new machines.
**Shows:** `restore` rightly waits, though with the words "waiting: no restore is under way". `status --config NEW` says HEALTHY for a volume that has no database node, and `psql --config NEW` is a superuser's session on the old volume (4 of 4). If the old epoch is lower, only `psql` is misled (1 of 1). **Control:** that node is restarted on the new file.
**Cause:** `Observer::poll` (`ledgerline/src/status/observer.rs`) knows a node by its name, and by its home only with `--dir`. No report's cluster id is compared with the store's.

### W1203 PROMISE: a renewal drops every host of the last certificate, unless an undocumented file is there
**Promise:** P304. **Needs:** an operator's step: `ca.key` is brought to a folder with the five files that the set-up installs.
**Shows:** `certs` exits with 0, the nodes take the certificate up, and a `verify-full` client is refused (2 of 2). By reading, etcd's members lose their names likewise, which cuts every node off. **Control:** the file `hosts` is brought too.
**Cause:** `issue` (`ledgerline/src/config/certificates/issue.rs`) has `read(folder, HOSTS).unwrap_or_default()`, and does not look at the `node.pem` that it replaces. `Life::last` does the same with `valid-for`.

### W1204 PROMISE: the console shows moved and removed nodes as down, and a healthy cluster as unavailable
**Promise:** P348; docs/operations.md, "A new address needs nothing". **Needs:** an operator's step: any `remove`, or a new address.
**Shows:** three storage nodes move, and a replica is removed. `status` is healthy. The console says "unavailable", with all four down (2 of 2). A running `restore --config` does not return either if three nodes move meanwhile (2 of 2, waited up to 170 s; no script). **Control:** restarts in place.
**Cause:** `Observer::known_nodes` (`ledgerline/src/status/observer.rs`) lets the file, read once at the start, overrule the registrations.

### W1205 HANG: a restore that is run again records the volume on the reports of disks that are gone
**Promise:** P208, P209. **Needs:** a rare mixture: the command is away as the nodes finish, and four folders are then emptied.
**Shows:** it says "Start the storage and database nodes now". They fetch nothing, and it goes on saying that recovery "resumes by itself" (3 of 3, one with six folders). **Control:** the nodes start before the command.
**Cause:** `advance` (`volume/src/origin.rs`) believes `Finished` reports of any age, and `Process::restore` (`storage/src/startup/restore.rs`) fetches nothing once the volume's key exists, though it has never opened.

### W1207 PROMISE: a restored superuser's new password has the old one's expiry
**Promise:** P213, P208, P206. **Needs:** plain use: passwords that are rotated with `VALID UNTIL`.
**Shows:** `restore` and `restore --read-only` exit with 0, and neither's DSN can log in (3 of 3). Another superuser's password of that time is needed. **Control:** it has not yet expired.
**Cause:** `adopt_superuser` (`catalog/src/store.rs`) and `Authenticator::secret` (`server/src/login.rs`) replace only the verifier.

### W1208 PROMISE: a read-only restore shows slots as `reserved`, and the original's temporary tables
**Promise:** P227, P214. **Needs:** plain use. **Shows:** 3 of 3. **Control:** a whole restore.
**Cause:** `Transaction::cluster` (`engine/src/transaction/change_log.rs`) is `None` off the writer, so `Holders::decode` marks no slot lost. No writer ever drops the tables.

### W1209 PROMISE: a restored volume has fewer groups than the original
**Promise:** P214. **Needs:** plain use: a volume that has grown. **Shows:** 24 of 32 (3 of 3). Only empty groups should be concerned. **Control:** no growth under the load.
**Cause:** `Snapshot::groups` (`archive/src/snapshot.rs`) counts the groups that the archive knows, which seem to end at the last that was written to.

## What held
- **Debezium 3.3.2 with offsets in a file,** in two runs of 203,444 events and 28 faults (12 stops or kills of Debezium, 5 kills of the writer, 2 pairs of switchovers, 9 ended senders): the replayed events equalled the table. Debezium exits if it starts in the middle of a failover, and goes on when restarted.
- Six more cases (a kill or a switchover in the snapshot, idle restarts, filtered publications with parallel snapshots, `always`), and four read-only incremental snapshots: no difference.
- 292 events of 50 types and several replica identities equalled PostgreSQL 15's, but for the order within a statement, and the labels that Debezium lists for two enums of one name.
- 27 positions from before and after six changes of writer were all accepted as starting points.
- **Upgrade from 0.1.0:** five reshaped tables streamed to PostgreSQL equal, and Debezium followed them. On the restored copy both slots were lost, and Debezium sent nothing, also after its slot was dropped.
- **Filling disks,** 7 runs: with room above the floor of 64 MB the slot was lost before any write was refused. Below it writes were refused first, as documented. A slot could be read and dropped on short disks, and its room came back.
- **`restore --config` on a shared etcd from an encrypted archive:** a nested prefix, database nodes first, `adopt`, three wiped disks, stragglers, an added and a removed node, and two power cuts gave the right rows and a backup that verifies. One power cut waited for its silent node (V6).
- **Keys, over HTTPS** (versitygw): six rolling changes of URL or key, off and on among them. 35 restores to a time were exact, 23 past an archive's end were refused, and two known words were in no object.
- The console showed no password, and none of some 20 constants. The Debian package builds, its sums match, and its program runs. It was unpacked, not installed.

## Leads
- Without any system authority (`SSL_CERT_FILE=/dev/null`), even an `http://` S3 URL fails with "builder error" (seen once). The package only recommends `ca-certificates`.
- By reading, `console.js` sends `encodeURIComponent(token)` and the server compares the raw token, so a base64 token of the operator's own cannot log in.
- By reading, if each machine makes its own `archive.key`, the archive takes one node's, and `status` names no disagreement while that node has every group.
- By reading, confirming, dropping and giving up a slot are all refused while `for_upkeep` is 0. Merges ended that state each time before it could be shown.
- By reading, a damaged marker in `volumes/` is never mended (only a missing one is), and nothing can be restored without it.
- Not tried: systemd (SIGHUP, `ProtectSystem=strict` with a folder archive), the maintainer scripts, etcd on TLS during a restore, a browser.
