# Testing the mended backups, and upgrades from 0.2.0

A model that had not written the fixes tried to break them on real processes. No restore gave a mixture. The finds follow, worst first. Their entries in `bugs` have the fixes.

### W2501 WRONG, SECURITY: the upgrade turns a stored row cast round
**Promise:** P240. **Needs:** A stored cast, made on 0.2.0, between row types with the same fields in another order.
**Shows** (3 of 3): After the upgrade a `BEGIN ATOMIC` procedure stores payer and payee swapped, and a policy shows another user's row. `verify` passes, and the changelog says to review only views.
Checks and generated columns change too, and a unique index on such a cast admits a duplicate.
**Control:** a restart on 0.2.0. **In 0.2.0:** No.
**Cause:** `cast_to_ancestor` (`planner/src/bind/partition_rows.rs`) goes by name for all stored SQL, in case a partition was detached. It does so even for types that are not tables.

### W2509 LOSS: leftovers in a mount point lift the archive's veto
**Promise:** P203. **Needs:** One late mount under 0.2.0; later, a site that is put back and starts before its mount.
**Shows** (2 of 2): The cluster was upgraded by the changelog's steps, and `backups --verify` passed. Put back, it opened unasked with 3 of 4 archived rows.
**Control:** the mount point is empty. **In 0.2.0:** It had no such guard.
**Cause:** The metadata records only the timeline's number, which the stray objects have too. `Archive::find_end` (`archive/src/timeline.rs`) believes them, though they have no term. The changelog does not say to empty the mount point.

### W2503 WRONG: `import` takes the schema of another server
**Promise:** `import` moves in the database of `--from`. **Needs:** `PGHOSTADDR` set for another server with the same port and login.
**Shows** (3 of 3): `import` and `--finish` succeeded. Ledgerline had the source's rows, but the other server's function, and no unique key. `--finish` does notice if the rows differ.
**Control:** the variable is unset. **In 0.2.0:** Yes.
**Cause:** `pg_dump` inherits libpq's variables (`ledgerline/src/commands/import/schema.rs`), which the command's own connection ignores. This is W1206's mistake. By reading, `PGSERVICE`, `PGPORT` and `PGDATABASE` do the same for whatever `--from` leaves out.

### W2502 WRONG: an old snapshot streams an enum's old label
**Promise:** The stream has what was committed. **Needs:** A `REPEATABLE READ` transaction that is open during `RENAME VALUE`, and writes afterwards.
**Shows** (3 of 3): An update that began after the rename had committed was streamed with the old label, which stopped a PostgreSQL subscriber. Arrays, domains, composites and partitions do the same.
**Control:** PostgreSQL 15 publishes. **In 0.2.0:** Yes.
**Cause:** The fix of W1201 (`alter` in `sql/src/ddl/types/enums.rs`) waits only for those who hold a table's lock. A later write still takes the labels from its snapshot's catalog.

### W2506 LOSS of the backup: an archive that is put back leaves no backup, and no warning
**Promise:** P202, P339. P186 excepts an archive from which something else deletes. **Needs:** The archive's mount or bucket fails over to a copy that is seconds old.
**Shows** (3 of 3): `status` was healthy and `down` did not warn, but no later commit could be restored. In a young archive, none at all could. A cluster that runs on shows the gap at a later survey, and closes it.
**Control:** the folder comes back whole. **In 0.2.0:** Yes.
**Cause:** The copy has the leader's term, so `check_term` passes. `Archive::publish` (`archive/src/volume.rs`) never checks that the manifest's `previous` is there, and `down` trusts a survey from before the loss.

### W2500 LOSS of the backup: an upgraded cluster archives into a bare mount point
**Promise:** P200, P242. **Needs:** A rolling upgrade with the database nodes first; the mount goes within about a minute of its end.
**Shows** (3 of 3): Every node ran this release. Rounds went to the bare mount point, `status` was healthy afterwards, and those commits could not be restored, as in B4.
**Control:** the storage nodes go first. **In 0.2.0:** It had no such guard.
**Cause:** A leader that resumed through a node of 0.2.0 has no term, so `check_term` checks nothing. `Archiving::poll` (`protocol/src/archiving/mod.rs`) asks again only every 60 s, and not when a node restarts.

### W2505 PROMISE: `verify` stops at a partition with two owners
**Promise:** docs/verify.md, and step 3 of the upgrade. **Needs:** A parent and a partition with different owners, each with a check whose function `PUBLIC` may not run.
**Shows** (3 of 3): A superuser's `verify` ended with `42501`, and checked no later table or database. So it never named a broken index, which 0.2.0 names.
**Control:** one owner. **In 0.2.0:** No.
**Cause:** `role_for_rules` (`planner/src/rule_owners.rs`) now gives `PUBLIC`. The command ends at the first table that it cannot check.

### W2508 PROMISE: `restore` says to start afresh on a cluster with commits
**Promise:** P211, and the guide's row for a cluster that has a volume. **Needs:** `restore --config` is killed after the fetch, and the database nodes are then started.
**Shows** (3 of 3): The cluster was healthy and took commits. A restore to another moment said "run that again, or start afresh". One to the same moment reported success, though the later commit was still there.
**Control:** the command ends. **In 0.2.0:** Yes.
**Cause:** Only the command removes its plan. While that is there, `origin::begin` (`volume/src/origin.rs`) skips W1600's check, and `choose` (`commands/backup/restore.rs`) speaks first.

### W2507 PROMISE: `backups --verify` passes without the base after a gap
**Promise:** P198. **Needs:** Two gaps, and the loss of the bases that closed the first.
**Shows** (3 of 3): The whole window between the gaps was lost, and `--verify` exited with 0.
**Control:** nothing is deleted. **In 0.2.0:** Undecided.
**Cause:** The fix of W1500 covers only a chain that ends at zero. For any other, `losses` (`archive/src/verify.rs`) lets the note of skipped log excuse all that follows.

### W2504 PROMISE: `verify` passes an upgraded view whose dump fails
**Promise:** P175, and `bad_definition` in docs/verify.md. **Needs:** A view of 0.2.0 that casts a row to the type of a like table.
**Shows** (3 of 3): `verify` passed, but the dump's `CREATE VIEW` got "cannot cast type". With such a cast in a check or a generated column, the table and its rows do not restore.
**Control:** a restart on 0.2.0. **In 0.2.0:** No.
**Cause:** The binder (`planner/src/bind/coerce.rs`) allows the cast only in stored SQL. `verify` binds the text as stored, and the dump shows it unchanged.

### W2510 SECURITY, slight: the console shows what a subscriber's routine raises
**Promise:** P292, P314. **Needs:** A routine on the subscriber that quotes a value, with a code such as `40001`.
**Shows** (2 of 2): A card number was in the log, and in the events of `status`.
**Control:** the default code. **In 0.2.0:** Yes.
**Cause:** `for_log` (`sql/src/replication/subscriber/launcher.rs`) logs the message of any error whose code is that of a passing fault, whoever raised it.

## What was tried for each fix
S3 was the loopback server of `backups_rig.py`. The finders' scripts for B3, B4, B5, B9, B13, J1, J3, W1200 and W1206 all pass.

| Id | Tried | Result |
|---|---|---|
| B3, B4 | Three runs of ten minutes under load, two in a folder and one on S3. The mount went on all nodes or on some, the store gave 403, 404 and 5xx, and nodes were killed and paused. In one run the archive was also put back, or split between nodes | 238 restores were a prefix of one history, by a chain of keys and replayed balances. W2500, W2506 |
| B13 | In those runs the site was put back 20 times, with the archive 0 to 13 s late. A mount point with leftovers | 20 vetoes. W2509 |
| B5 | Ten answers to a later page: empty, 204, HTML, cut off, without a token, an error inside, 301, 304, 403, 404 | All refused |
| B9 | `EIO`, `ESTALE`, `EACCES` and `ENOENT` from `getdents64`, `openat`, `statx` and `read` | 19 of 20 refused or whole; see the leads |
| J1, J3 | A limit on file sizes in place of descriptors, and for J3 a bare mount point. In a folder only; the runs do not prove that a write was refused | Snapshots lasted, and 793 MB left no gap |
| W1200 | Eight kinds of refusal or warning on a subscriber, of which four were seen in `last_error` | W2510 |
| W1201 | Six shapes of column by eight orders of rename and write | W2502 |
| W1206 | Five sets of libpq's variables; the same mistake in `import` | `psql` held. W2503 |
| W1500 | Deleting the bases after a gap, in a folder. Expiry on S3 while releases alternated | W2507. No false alarm |
| W1600 | A repeat after a finished restore, and after a killed one | W2508 |
| W1601, W1602 | Six or three acknowledged witnesses, then the right metadata, with and without restarts. A stopped witness, and a later commit | All rows came back in 3 of 3, and the alarm stood. No run reached a disputed loss, so W1602's branch was only read |

## What held in upgrades
- **Rolling,** in a folder and on S3: 113 restarts or kills into either release at random, with 53,752 acknowledged commits and none lost. Two slots in each run had every change once. Subscriptions from PostgreSQL, to it and to the cluster itself ended equal. 21 restores were exact.
- **Stopped:** the 100 scripts of `crates/sql/tests/scripts` were run on 0.2.0 without their `DROP`s. Of 1,763 answers afterwards, four were neither 0.2.0's nor a new volume's. Two are the mended cast of a partition's row, one is a sequence, and one is an `XX001` of 0.2.0 that is gone.
- A restore of 0.2.0's archive had its slot lost and its subscriptions stopped.

## Leads
- A unique index on a function that calls `jsonb_populate_record` on a nested row admits a duplicate after the upgrade, like W1306. `verify` names it, but step 3 does not list it.
- A `BEGIN ATOMIC` body of 0.2.0 that assigns a column and then its part now fails with `42601`. `verify` does not check routines.
- If `statx` gives `ENOENT` for the newest manifests, which the folder still lists, `restore` succeeds with 3 of 5 rows. NFS's cache of absent names might do that.
- Once, after the writer was paused for 4 s on a site that had been put back, `status` showed a database node down for 50 s. Its log was not kept. 127 more pauses, and the same seed, did not repeat it.
- By reading, `--verify` cannot notice a lost first base until a horizon has been recorded, and 0.2.0 records none.
- Not tried: versitygw, real NFS, encrypted archives.
