# Changed tests, reviewed

**Decision.** The changes of N144, N166 and N167 stand, and so do the checker's mends of K102, K103 and N149. Two checks said more than they had shown, and are mended:
`old-metadata-three` (N157) and `drifting-clocks-default` (N164). A model that had written none of the changes read them.

## Tests that were changed after a failure
| Case | Change | Verdict |
|---|---|---|
| N144 | The audit deletes a disk that is set aside | Sound. It does so only on a node that it damaged, and only once the alarm is the sole problem, so repair cannot lean on it. Deleting files cannot hide a loss from the final comparison. The needless alarm is [a cost of the design](set-aside-disks.md). |
| N157 | `old-metadata-three` demands a wait and a `vouch` | Strict on safety: the volume must stay closed, and `status` must name just the intact disks. But it passed by acting as the operator for an open bug, W211. It now ends `OPEN`. |
| N166 | The veto may add 500 ms to a failover, and not 400 | Sound. The documented wait rose from 250 to 400 ms in the same commit, so the test's slack fell from 150 to 100 ms. |
| N166 | `other-versions` admits a newer peer | Sound. It demands the admission, which a rolling upgrade needs. Older peers and disks of other versions must still be refused. It tries only one version ahead; refusing a wider gap is the newer side's duty, and is not tried here. |
| N166 | The start of standbys counts as a repair | Sound, with a limit. It only times the next fault, which still strikes while copies are made. It does not show that a run met a learner. |
| N166 | The schedules allow a difference for domains | Sound. It needs an `ALTER DOMAIN` that waited, a `DROP DOMAIN` meanwhile, and our `42704`, which is the answer of that serial order. It came with the first schedules that had domains. |
| N167 | W580's expected failure plays eight timings | Sound, and stricter: a fix must hold on all eight. |
| N167 | Power is cut until a journal is torn | Sound. The first twelve timings are checked as before, and it fails if sixty tear none. |
| N167 | The scrubber's bits are flipped one at a time | Stricter: eight mends where one sufficed, and no bad layer. It no longer tries several flips in one column. |
| N130 | Three tests of the way back's sequences, in `import_edges.rs` and `import_finish.rs`, set `default_transaction_read_only = off` before they insert | As strict. Their schemas, arriving rows and expected values are the same, and the insert still runs the trigger that moves the sequences. `BEGIN READ WRITE` alone is now refused on purpose, and `a_superuser_who_asks_for_read_write_commits_nothing_that_the_move_lacks` demands that. They try an operator's `setval` only with two arguments, and so miss W6600. |

## Changes to the outside check
| Case | Verdict |
|---|---|
| K102 | As strict: a node still has 15 s after `SIGTERM`. The product is ruled out, since a networked `start` never asks `status`, and the misreading was reproduced. In 1 of 300 stops of a storage node, the checker's reading of `/proc` said gone and then running. The slowest stop took 0.41 s. Local clusters still used that reading, and now count the threads too. |
| K103 | As strict: the limits are the same, the first node asked is as random, and every answer is judged. The record omits questions that got no answer, so it could not rule out a silent writer. A trial did: with both replicas paused, the writer told new sessions `committed` for each of 799 commits, within 0.06 s. |
| N149 | As strict. Only the ports changed. |
| N140, N146 | Stricter: the same runs are judged by the same rules, and end `OPEN` where they passed. `OPEN` exits with 0, so read `met_open_bugs` in the last line. |
| N164 | Too loose, and mended, as below. `drifting-clocks` itself was not changed. |

Once any log said that a certificate had expired, `drifting-clocks-default` excused every crash of any node, and every failure that stops a scenario, such as two live writers or an
interrupt. It also excused a final state that could not be read, without which no lost commit is looked for. Now the node that refuses its certificate is given the true date,
the run goes on, and no violation is excused. With the seed 1 it had ended `OPEN` after 2 faults, and now does after 28.

## Later changes to the outside check
A model that had written none of these read them. None is weaker than what it replaced.

| Case | Verdict |
|---|---|
| W4601, `standbys-no-vote` | As strict. The same windows are judged by the same rules, and it now demands exactly six voters. The other groups cannot hide a standby that counts, since each keeps five copies too. It takes on trust that every row is in the first group; were that false, it would fail rather than pass. It passed one run. |
| W4601, `replaced-nodes-return` | As strict. It still demands `old copy` and a closed volume, and now checks that the copied metadata has one group on six nodes. The spare is now a node that the old metadata has never seen, which might have kept the volume closed for another reason. A trial ruled that out: three voters and such a node waited only for the former voters, and opened after `declare-lost`. It passed one run. |
| N118, `together.py` | Stricter, by reading; the scenarios were not run. The first change made a stuck subscription end the run `OPEN`, where it had passed. The second no longer makes it again, so the run fails after the same 120 s. No other check or limit changed. As before, nothing shows that a run's kill met the end of a first copy. |

## The window of an idle archive's requests
A model that had not written the change read it. `request_rates` in `archive_costs.rs` now measures 32 idle minutes where it measured 4.

**The old test was wrong.** Collection runs every 160 to 320 s, so a window of 240 s holds anything from none to two of its bursts. The author's ten successive windows gave 0.58 to 0.97 before
the change of maintenance and 0.58 to 1.18 after, with a mean of 0.90 on both. Its result depended on where the bursts fell, while the manual promises a rate, which a store bills over time.

**The new one is as strict for that promise.** Its limit, seed, workload and start are the same, and it checks the lag for eight times as long. Any steady rise of 0.1 a second fails it,
where a lucky window could hide 0.4. It is less sensitive to a single burst, since it has about 190 requests to spare in all, where a window had 7 to 100.

## Changes for empty directories and the archive's identity
A model that had written none of these read them. None allows a loss that it forbade before.

| Test | Verdict |
|---|---|
| The nine scenarios that play `declare-lost` | As strict about losses: the same faults and assertions, and the word is given only once recovery names that node. They no longer demand that the volume opens unaided, which is the product's change. |
| `status_offers_declare_lost_for_one_dead_disk_and_that_needs_no_other_word`, `power-cut-dead-disk` | The same. Both demand the advice first, and then that this one command is enough. |
| `rules/doubting.rs`, where `Lost` took the place of `Emptied` | Stricter in the first test, where an emptied node's disk now counts as having the commit. No test had `Emptied` beside a disk that fits its local mark any more, so that is restored. |
| `three_old_disks_lose_no_commit_if_two_are_in_copied_folders`, deleted | Covered. In each of its cases one of the four disks still has the commit, which the first test demands with no help from files' times. |
| `copied_folders_need_all_six_only_until_a_writer_has_checked_them`, `overwritten.rs`, and two tests of `starting.rs`, deleted | They tested only the detection that is gone. Five copies and an empty directory still wait, but now open on `declare-lost`, where they needed `vouch`. |
| `mount_points.rs`, `stand_ins.rs`, `timelines.rs`, `archive_mounts.rs` and two tests of `backups.rs`, which initialize the archive | Stricter about leftovers: one test takes every history, where four took some and three were expected to fail. But none still demanded that an upgraded volume finds its archive. |
| `checks/upgrade/from_release.py`, which ran `init-archive` first | Too loose, since it hid [W8450](bugs/W8450-an-upgraded-cluster-waits-for-its-own-archive.md). The line is removed, and three tests cover the upgrade. |

## Changes that came with the gate for upgrades
A model that had written none of these read them.

| Change | Verdict |
|---|---|
| `from_release.py` allows `55000` | Sound. It allows one message, during the writer's move alone, and the check now also demands that the old release refuses the volume. It no longer has faults while database nodes are mixed, so [those were tried apart](testing/the-gate-for-upgrades.md). |
| The test of a writer that leaves no record is deleted, with the record's sample | Sound. Such a writer can no longer open the volume, and a release's sample that has the record must still open. |
| The test of `old_release` is deleted | It went with its guard, so O101 is now prevented only by the manual's step. That is less protection, and the journal says so. |
| The two tests of 0.2.0's dumps are deleted | The one of `detached_from` is sound: only an old node on a volume of a later build dumped that option, and none of six old volumes' dumps had it. The one of views guarded real dumps, which now restore as read-only. That is a stated break, and its reach into new dumps is W8051. |
| W6500's case of a session's setting expects `55000` | Stricter about duplicates, and it checks four cures. It gives up the promise that such a table takes writes before `REINDEX`, which the changelog states. |
| Two tests of `nullif` mark their index current | Sound. They would otherwise meet `55000` before the guard that they test, and every assertion is kept. An index that the writer cannot compute has its own test. |

## The change that came with slow voters
A model that had not written it read it.

| Change | Verdict |
|---|---|
| `a_writer_that_pauses_does_not_take_its_own_silence_for_the_voters` slows its disk only around each pause | As strict for its purpose, by reading. The disk is slow from before each pause until 200 ms after it, so the node is still heard last, and the pauses and the assertion are the same. Both forms are weak: each passes without `resume_after_pause`, as a pause of 450 ms is under the 500 ms that calls it. |

## Changes made as these were merged
A model that had written none of these read them.

| Change | Verdict |
|---|---|
| The simulator's change log expects a short commit to be padded | As strict, since it still demands an exact length. Padding hides an error within a commit's first 64 bytes. |
| Two expected failures of `congested_repair.rs` became one test, with the stricter of their limits | As strict. Its first timing takes 49 s of the 50 that it allows. |
| The doctor forges a missing notification only where that leaves a gap | As strict. The rule that it tests is unchanged. |

## The changes that came with reading less
A model that had not written the first read it. It wrote the second itself, which [another has read](#a-second-reading-after-the-merge).

| Change | Verdict |
|---|---|
| The generated comparison of short cuts wraps a window's aggregate in `trim_scale`, after one failure on `min(n)` over a `RANGE` frame | Sound for `min` and `max`, and now narrowed to them, since it also hid the scales of sums, means and variances. **The row that failed was not seen again:** without the wrapping, three seeds passed, and so did the shapes of the commit before. So the case was rebuilt on the test's table, after updates like the test's own, which make equal values of different scales. Of 840 such queries 82 differed, as in `-2.0` against PostgreSQL's `-2.00`. In every differing row both values were equal and came from the same group of peers, whose order is open. None differed under a full order. |
| The test of catalogs' keys asks for each key by a statement of its own, and no longer by `LATERAL` | A name from an outer row is no longer a key (W9321). It still demands an `Index Cond`, and the same rows as a scan for every key. |

## The changes that came with home copies for probes
A model that had not written them read them.

| Change | Verdict |
|---|---|
| `probes_wait_for_the_two_near_copies_until_those_are_silent` became two tests of homes | Sound, since the rule changed. They keep the bound and the move from a silent copy, and add that all probes end well and that other homes are not held up. The move is allowed 500 ms where it had 20, but for over 1,000 probes to finish. The next test still holds it to 8 ms. |
| `probes_return_at_once_to_a_copy_that_was_silent_for_a_moment` and `probes_do_not_wait_behind_page_reads` no longer name the near copies | As strict. The timings are the same. |
| Storage's test leader demands the exact answer to a probe, and the exact page | Stricter: it allowed any false positive. A quarter of the probes go as older releases send them. |
| `probe_all` counts page reads in place of denials | Sound. A false positive now costs a read, so the old bound of 20% moved to reads. That no page is read twice is no longer exact: a loss of under a fifth of the filters would pass. |
| `a_damaged_layer_denies_no_key_and_filters_are_true_after_its_repair` drops its count of denials | As strict, since every absent key must now be denied. Neither form shows that filters are in use after the repair. |
| The function's case of `pipelined_requests_ask_for_their_cold_rows_side_by_side_and_answer_in_order` waited for one read, not six | Weaker: it passed with no foresight at all. It demands six again. Compiled routines belong to a thread, and the watchdog gives a loop to another after a poll of 2 to 4 ms, which is the likely cause. So that case has up to 12 rounds, each with all answers checked. The model that wrote this row wrote that repair. |
| The expected failure for W580 inserts 500 kB, and not 250 | It had stopped failing, as in all eight timings the fill now leaves room for 250 kB. Inserts of 400 to 750 kB stay refused in all eight, and fit within 5 s once the small commits stop. So the bug remains, and the test asks more than it did. |

## The change that came with standby regions
A model that had not written it checked it on real processes.

| Change | Verdict |
|---|---|
| `a_standby_shows_prefixes_under_load_and_planned_moves_lose_no_payment` no longer compared the two regions' payments after the move back | The old comparison was wrong. In four moves back under that load, the new writer had every payment of the stopped region with its time, and 526 to 1,606 more, all made after the move began. But the change was a little weaker: a payment that was committed without an answer, lost in the move and made again would have passed. The test now compares after that move too, over the payments from before it, and by whole rows. |

## The gateway's generated test
A model that had not written the change read it.

| Change | Verdict |
|---|---|
| A session's node is recorded when it becomes unable to move, and no longer only at its last check | Stricter. The old form blamed a move that came before the tie, which is allowed. The tie and the reading are one request, so no move fits between them. The assertion now also covers a session under `SET ROLE`, and a move that goes uncounted only makes the test's minimum harder to reach. |

## A second reading, after the merge
A model that had written none of these read them, and did not run them. None can hide a lost commit. Three notice less than they did.

| Change | Verdict |
|---|---|
| The crowd of grouped calls excuses failovers that nobody asked for | As strict about losses: receipts, order, stream and replay are judged as before. A writer that crashes still fails it, since the cluster must be healthy again, and in a trial an aborted writer left it degraded. **Weaker about stalls.** One of the five histories without a fault may fail over, where two in about 400 did, and a pass prints nothing and keeps no log. In the other four such a failover is not counted. So a rare stall that groups cause would pass, and load is only the likely cause of the two. |
| The gateway's generated test reads the last error from the socket (W9122) | As strict. The bytes count only if the driver has no error, they must hold a `FATAL`, and its code is judged by the same rules against the table. Silence still fails. |
| The regions' payments are compared after the move back | Stricter, by whole rows. The load does not reach the new region, so only the receipts test commits that are in flight during that move. |
| The stopped region's gateway test reads as another role | As strict for W9272, with the same assertions. The first superuser's sessions may end, as the manual says, and no test now shows how. |
| The expected failure for W580 inserts 500 kB | Sound: a fix must do more. But nothing demands that 250 kB fit, as they now do. |
| `urgent_repair_is_not_held_up_for_long_by_lost_messages` shares its steps (W9221) | The same timings, faults, limit and audit. The new test adds a limit of 25 s on four timings, with no audit. |
| The function's case of cold keys has up to 12 rounds | Stricter than one read, and **weaker** than six at the first try: foresight that works once in twelve passes. No foresight fails, since reads are not added up over rounds. Every answer is compared. |
| `trim_scale` wraps only `min` and `max` | Sound. Their values are still compared. Under a full order the scale of `max` is too, but not that of `min`. |
| Catalogs' keys are asked for one a statement (W9321) | As strict for names. **Weaker** for oids, which may still come from an outer row: the test no longer tries that, and the other tests of short cuts do for three of the seven keys. Its old queries were run by hand on the merged build. All 15 gave a scan's rows, and the seven of oids used their keys. |

## The checks that were changed at 8beeb251
A model that had written none of [these changes](checks-at-8beeb251.md#checks-that-were-changed) read them, and did not run them. None can hide a lost commit. Two excuse a little more than their reasons call for.

| Change | Verdict |
|---|---|
| A generated loop adds 1,000 for a null amount | As strict. The old sum depended on an order that SQL leaves open. Rows before a null now count too. |
| `from_release.py` lets old nodes refuse to start | As strict about clients: one that gets in fails it, for as long a wait. **Slightly weaker otherwise.** Any unknown field is excused, whether or not the run had a reboot. One node's refusal also excuses the others from saying why, so such a run need not reach the catalog's own guard. |
| A storm gives `declare-lost` for a disk that it has emptied | The deadline and the audit are the same, and the manual does name that wait. **Slightly weaker:** the manual's wait needs three machines to reboot, while the check takes any power cut, and the product's word for the reason. So a needless wait after one machine's power cut would pass, if a disk had been emptied before it. |
| `roll.py` waits until all nodes send this build's messages | Sound. It took any one version, and now demands the right one. Nothing promises that nodes know it as they start. |
| `planted/run` fails on a hunt with no verdict | Stricter. |
| The crowd excuses only a starved writer's handover | Stricter: any other failover fails it, also beside a planned one, and the bound on excused ones is the same. In a history that has both kinds, errors of a failover are now excused from its start, and not from the planned one. That history counts against the bound. |
| A function's keys are foreseen in three of twelve rounds | Stricter than one of twelve, and still weaker than at the first try. |
| Oids from an outer row are keys again | Stricter. It demands both the plan and the rows. |
| The test of charges locks falling keys for 8 MiB, and rising keys for 1.5 MB | As strict for the lock table. The new case's limit fell from 3 MB after a failure, and rightly: 100,000 keys at 32 bytes, less the session's free megabyte, are 2.15 MB. Without the list for key updates they would be 0.55. |
| The test of fresh reads begins anew after its history has failed the block | Sound. A failed block reads nothing, so its prompt error is no stale answer. Such seeds lose their history, and the assertion is the same. |

## The changes that came with languages and managed sources
A model that had written none of these read them. None can hide a lost row.

| Change | Verdict |
|---|---|
| `databases.rs` expects `sv_SE` to be refused, in place of `en_US` | As strict. `en_US` is now honoured, which `text_order` checks against PostgreSQL. |
| `gin.rs` expects `gin_hstore_ops` to be refused, in place of `gin_trgm_ops`, and drops `@@` | As strict. Both are now built, and compared with PostgreSQL. |
| `import.rs` expects "the login needs its rights" for a plain login | As strict: that login is still refused. `import_managed.rs` adds that nothing changes first. |
| `import_rights.rs` expects `CREATEROLE` to be named, and no longer refused | **Weaker**: it reads only what `--check` prints, so a role that kept the attribute would have passed. `import_managed.rs` now asks Ledgerline, which tests this only with PostgreSQL 16 or later. |
| `import/locale.rs` accepts the letters of `en_US` into `C.UTF-8` | Sound. Both have glibc's one table of letters, and a language's order must still be accepted by name. |
| `import_generated.rs` no longer skips a source whose check fails on `MAINTAIN` | Stricter. Its clients and its way back are as before. With the new login, the way back runs only from PostgreSQL 16 on. |

## The changes that came with the first fixes to 0.3.0
Each was read by a model that had not written it.

| Change | Verdict |
|---|---|
| `membership.rs` waits for a witness before it kills and removes a node | As strict. The old test skipped the wait that the real `remove` makes, so it could meet a rightful refusal. Its seeds, limits and assertions stay. |
| `sickness.rs` and `writers_zone.rs` lose their cases of a peer of 0.2.0 | Moot, since such a peer is refused. The deleted test was the only direct assertion that a replica probes aside. |
| The storage node's `leader.rs` sends `Probes` for `Probe` | As strict. No program of 0.3.0 sends `Probe`. |
| W11810's script is retired | Rightly: its mixed cluster never opens. [The entry](bugs/W11810-a-new-writer-sent-probes-that-old-storage-could-not-read.md) has what replaces it. |
| The tests of groups pass through `may_group`, and read answers from the bytes that were written | Stricter. Seeds, rounds and assertions stay. |
| `a_session_that_cannot_move_is_told_why` loses its case of `VALID UNTIL` | The old case demanded the bug W11106. `moves.rs` asserts the opposite, for switchovers only, where the old case ran for a crash too. |
| The test of a ticket's expiry went with tickets' dates | As strict. Two new tests cover expiry, another bearer and changed bytes. |
| W11201's script sets `ledgerline.max_region_lag = 0` | As strict. Its read of a standby that is 20 s behind must now fail otherwise. It is still broken on 0.3.0, with the same evidence. |
| `after_a_disaster_…` expects plain `promote` to refuse, and then accepts the loss | Stricter. The old one demanded the bug K201. The refusal's 6 s now lie between the kill and the takeover. |
| Planted bugs 83, 115 and 116 follow the code | The same mutations. |
| W11306's script, and `snapshots_of_an_encrypted_archive…`, give `--to-lsn` for a stopped parent | As strict, since such a clone is now refused on purpose. The test also waits for health before its read, which is stricter. |
| `Tuning::tiny` limited the archive's backlog | **Weaker**, since overdue merges could satisfy the test of ordinary ones. The limit now applies only in its own scenario. |
| W13402's script no longer demands a write beside a node of 0.3.0, where the indexes differ | As strict on wrong answers, and **looser on availability**: it would pass a writer that held up every write meanwhile. The old one demanded more than the manual did. |
| The regions' `site.rs`, the simulator's `archive.rs`, and `restore.rs` | As strict. Each only gains an option that is off by default, or follows a signature. |
| Planted bugs 43 and 113 follow the code | The same mutations, by reading. The function that 43 changes now also feeds the backlog's limit. |

## The changes that came with the second fixes of regions and import
Each was read by a model that had not written it. The reader of [the regions' changes](testing/regions-lineage.md) ran no Rust test.

| Change | Verdict |
|---|---|
| The regions' `content_of` compares pages of counters by tree, level and cells, and leaves out the lineage's page | As strict on content, though it gives up those pages' layout in every seed. The old test was wrong once a rewind dropped dead space. It copies the product's `image`, so a field that both forget would go unseen. |
| `witnessing.rs` has a third case, and opens a cluster unaided only on one machine | Stricter. The old test demanded the bug N103. |
| `leaves_that_small_commits_keep_spoiling_are_charged_to_the_large_one` has four clients, and not one | As strict: budgets, outcomes and the check for leaks stay. The old workload assumed that one client outruns staging, a cause that the reader could not check. Neither version asserts that spoiled leaves remained. |
| A second script for W13702, which forces the old source long after the move | **No replacement.** It has another schedule and no control, and passes if no region writes. The finder's script is sound, and passes. |
| `import.rs` and `import_finish.rs` give `--accept-difference` for a sequence or an event trigger | As strict. The new comparison refuses their bait earlier, as intended. Each still demands a failure within the pause, or a finished move. |
| The `ASSERT` on durable commits in `import_finish.rs` | As strict. It watches each statement that stores the record with `has_moved`. Its old exemption would now have covered the last of them. |
| `import_drift.rs` reloads after `ALTER SYSTEM` | As strict. The old test expected settings that the source did not use (K217). |
| `import_finish.rs` needs the flag for `LATIN1` | Stricter. The old test demanded the bug W13107. |
| New wordings in `import_drift.rs`, `import_edges.rs` and `import_finish.rs` | As strict. Each change is still named, and most more exactly. |
| In `import_return.rs` the other cluster is an annex | As strict. It is still a separate cluster, and both assertions stay. |
| `import_managed.rs` checks a partition's identity | Stricter, but only with PostgreSQL 18. |

## Two tests that fail by chance
Each passed in one full run and failed in the next, and only the first was changed.
- `backups::a_damaged_or_missing_object_is_named_and_never_gives_a_wrong_row`. Its restore named the damaged object before it had written the cluster's file, so `up` made a new cluster where the test expects a refusal. We infer that a merge had put the last batch into that object.
  It failed 3 times in 10. It now makes every check on each archive, and takes a new archive until a restore has got under way. A second model agreed that the test was wrong, and refused a first draft that skipped checks.
  The present one follows its advice, though it does not assert where the restore failed, and was not read again. Eight of ten runs passed, and two were cut off at 112 s.
- `blind::windows_widen_for_late_keys_although_their_leaves_are_only_probed`. A late burst made 67 probes where it allows 59. It passed about 1,000 times by itself, and the cause is unknown.
