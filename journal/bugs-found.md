# Bugs found

This entry is a list, and records no decision: each bug that was found, how it was mended, and the test that now
guards against it, grouped by how it was found.

## By reading the code for a bad schedule
Each test failed before its mend.

| Bug | Mend | Test |
|---|---|---|
| **A deposed writer acknowledged a commit.** One that changed no byte of the writer's pages, such as setting a row to the value that it had there, made no batch, and so needed neither a quorum nor the lease. The successor's different value stood. No workload ever wrote the same value twice. | Every round logs a batch. | `a_deposed_writer_does_not_acknowledge_a_commit_that_changes_none_of_its_pages` |
| **Metadata restored from a backup lost commits**, if the backup was of the same epoch and from before a change of membership. Nodes that had given their segments up voted, and the true voters were told to delete theirs. | A node that has seen a later layout does not start, report or take an assignment. The storage tests' scripted leader assigned from layouts that it never recorded, and now records a high version. | `metadata_restored_from_before_a_change_of_membership_is_not_recovered_from` |
| **`REPEATABLE READ` missed a write of the same value**, so touching a row, PostgreSQL's advice against write skew, did not stop it. The leaf's LSN did not move. The test for this passed only because it also wrote a neighbour. | Such a write logs an empty change. | `a_write_of_the_same_value_conflicts_even_if_nothing_else_touches_its_page` |
| A replica would follow any writer at its writer's address, even another volume's. | A probe names the claim. | `a_replica_does_not_follow_another_volumes_writer_at_its_own_writers_address` |
| A journal write that a full disk refused could be stored whole. If the frame then grew and went to the start of the ring, replay took the stale one, and lost acknowledged slices without lowering its position. | The start of the ring wins. | `a_refused_write_that_was_stored_whole_does_not_hide_the_frame_that_replaced_it` |
| Leaves logged ahead of large commits had no weight, so many loads on a stalled fleet broke R3. | They are weighed and admitted like commits. | `leaves_that_are_logged_ahead_of_their_commits_count_towards_the_bound` |
| **A build that read another disk format condemned every disk**, and so lost the volume. Seen on real processes. | A node condemns its disk only once three other voters of each of its groups answer. Until then it changes nothing. | `a_fleet_whose_disks_all_fail_their_check_condemns_none_of_them` |
| A session outlived its advisory lock. After a failover its queries went on working on the old writer, now a replica, while the new one granted the lock to another. | Its next transaction ends the connection. | `a_session_that_loses_an_advisory_lock_in_a_failover_is_ended` |
| A node that was removed and at once started again counted its boots from one, and the writer ignored it for good as a late echo. | An unknown name's boots start above all earlier ones. | `a_node_that_is_removed_and_at_once_started_again_is_used_again` |
| `switchover` tried each step once. It said that there was no writer if the writer took 0.8 s to report, was refused if the replica was away for 2.5 s, and waited in vain if the successor stalled or could not claim, so that the old writer took the role back. The search began with one failure of `a_replica_that_cannot_reach_storage_sends_clients_to_the_next_host` on a very busy machine. Its message was lost, but three copies of that test on one core failed 16 times in 52, always with "there is no writer", and 0 times in 38 after the mend. The test's proxies break every connection at once. A replica takes a broken link for a closed port, and then allows the writer only 200 ms to be heard by storage again, so the command met a failover. That needless failover remains: it costs a pause, and no commit. | The command looks again after each step, until the role is where it was asked to be. | `a_switchover_outlasts_a_pause_of_either_node`, `a_handover_that_the_old_writer_takes_back_is_made_again` |

## By attacking the backup
Each was seen to fail before its mend. None gave a wrong page.

| Bug | Mend | Test |
|---|---|---|
| **A writer's wrong clock expired the archive.** If it was far behind for a while, its batches looked older than any retention. The search for the horizon could later end among them, and all before was deleted. | A layer that reaches the horizon must be old by storage's clocks too. | `a_writer_whose_clock_was_far_behind_for_a_while_expires_nothing` |
| **An absent store stopped writes.** Growth is refused well before a disk is full, and only a full disk lowered the bound on the log that is held. | An archive that is a minute behind then holds none. | `an_absent_store_holds_no_log_back_once_writes_are_refused_for_lack_of_room` |
| **`status` called an emptied archive restorable,** while `restore` found none. The nodes had written new bases, but no marker. | The survey puts the marker back. | `an_archive_that_is_emptied_under_a_live_volume_can_be_restored_from_again` |
| A clone, and a restore after `down`, lacked the last acknowledged commits. | Both wait for one more round. | `a_clone_and_a_restore_after_an_orderly_stop_have_every_acknowledged_commit` |
| A busy group's parts queued behind bases, which take hours on a large volume. After an hour, parts become a gap. | Parts are never a long job. | `parts_of_any_size_are_merged_without_waiting_for_long_jobs` |
| A store that refused listings was heading for the same gap, with no lag shown. | A node stops packing what it cannot read back. | `a_store_that_takes_objects_and_lists_none_shows_as_lag_before_parts_pile_up` |
| A damaged run hid the times before it, since the search only went on to later batches. | It tries both sides. | `a_damaged_run_hides_no_earlier_time` |

## By the black-box audit

| Bug | Run | Mend | Test |
|---|---|---|---|
| Commits all but stopped when a batch touched more leaves than the cache holds. The applier asked for them side by side, lost them to eviction before their turn, and read each again, one at a time. Transfers waited up to 13 s, and fewer than 100 committed in two minutes. No answer was wrong. | `--seed 3 --cache-mb 1 --riders 200000` | The leaves are pinned when they are asked for. | `a_batch_larger_than_the_cache_does_not_evict_the_leaves_it_has_asked_for` |

Two faults of the audit were found by planting bugs. Its proxy read `/proc/net/tcp` to tell who had made a
connection, which took 0.7 s on a busy machine. That slowed recovery enough to hide a successor that opens within the
old lease. And a run whose cluster was stuck could wait for ever to read the ledger.

One failure was the audit's own. It took the epoch in `ledgerline.lsn` for the writer's, but until a new
writer's first commit that names its predecessor's last, so two nodes seemed to write in one epoch. The
first mend noted an epoch only from a position that moved within the transaction. A review found that
laxer: a deposed writer's position stands still, so its writes were just the ones that named no epoch. The
recorder now asks for `ledgerline.epoch`, which is the transaction's own writer's. The check is unchanged.

## By going through the known differences

| Bug | Mend | Test |
|---|---|---|
| **A time in a check, view or trigger's condition was read in each session's zone**, so one check allowed different rows to different clients. `DEFAULT 'now'::timestamptz` moved. | Such a literal is stored with its offset. | `stored.slt` |
| A waiting write went on with a row that had been deleted and inserted again. | The writer notes deletions. | The schedules with a replaced row |
| A write by primary key waited for a row that was being inserted, and changed it. | It reads its snapshot before it sleeps. | The schedules with a row that is being inserted |
| `REPEATABLE READ` missed a value that was changed back, once the commits were forgotten. | It fails unless the leaf is unchanged. | `a_value_that_was_changed_back_conflicts_even_once_the_commits_are_forgotten` |
| A write in `WITH` that nothing read ran first, and so won over the main statement's. | It runs last. | `writes.slt` |
| `CHECK (v > '5')` came to compare numbers when `v` became an integer. `MET` had summer time. `1999-01-08 PM` was midnight. | Refused. | `what_is_not_done_as_in_postgresql_is_refused` |
| Regular expressions chose matches as Perl does. | They choose by length. Of 20,000 random patterns one still differed, in an empty group. | `regular_expressions_choose_the_matches_that_postgresql_chooses` |
| `DROP COLUMN … CASCADE` dropped a view that only had a column spelled alike. | The binder says what a view reads. | `dependencies.sql` |
| One statement could hold any number of 256 MB values. | They are counted. | `a_statement_that_holds_many_large_values_fails_alone` |
| A client that went away kept its statement running, and its locks. | Long statements look for the end of the stream. | `a_client_that_goes_away_in_the_middle_of_a_statement_loses_its_locks` |
| A foreign key accepted a parent that the transaction could not see: one being inserted, or newer than its snapshot. | Only a visible parent counts. | `each_anomaly_at_each_level_ends_as_in_postgresql` |
| In PL/pgSQL, `NEW.fee := 0.125` kept three decimals in a `numeric(6, 2)` until the row was stored. | A row's fields carry their modifiers. | `rows.slt` |
| `ALTER a TYPE … USING b, ALTER b TYPE … USING a` gave both columns one value. | Refused. | `what_is_not_done_as_in_postgresql_is_refused` |
| A new overload took over the calls of older views and checks. | They see only what they named. | `definitions.slt` |
| Rows that `OFFSET` skipped did not call `nextval`. | They do. | `functions.slt` |
| Rails' schema dump lost `DEFAULT CURRENT_TIMESTAMP`, which we showed in lower case. | Capitals. | `active_record_migrates_queries_and_dumps_its_schema` |

## By the simulator
Seeds are those that failed on the code of the time, and are in `crates/sim/seeds-that-failed.txt`.
A seed drifts as the code changes, so each bug also has a test of its own.

| Bug | Seeds | Mend | Test |
|---|---|---|---|
| **A committed row vanished.** A split that moved only new cells left the old leaf without a record, so a stale hint put a later row there, outside the leaf's range. | 22, 633, 840, 988 | The split always logs a record for the old leaf. | `a_row_goes_to_the_right_leaf_after_a_split_that_moved_no_old_row` |
| A machine's new disk was seated in a group beside its old one, so the group had at most five copies alive, and recovery waited after a loss that it should have borne. | 78; then 4, 17, 46 and 98 more, once the referee looked for it | Placement goes by machine, not by disk. | `a_machines_new_disk_is_not_placed_beside_its_old_one` |
| Recovery kept a node's report from before its restart. An operator could vouch only for the new boot, so recovery waited for ever. | 1205, 1902, 2020, 2118, 2859 | A node that has restarted is asked again. | `an_operator_can_vouch_for_a_disk_that_restarted_during_recovery` |
| A node registered its disk before formatting it. After a crash in between, a new volume was laid out on disks that never existed, and never opened. | 5889 | Format, then register. | `a_crash_before_the_disks_are_formatted_does_not_wedge_a_new_volume` |
| A thousand clients' repeats kept a slow embedded metadata store from ever catching up, so the cluster never started. | 14999; 69999 after the first mend | A client's back-off lasts from call to call; and one whose answers come too late falls silent for a while. | `a_silent_server_is_not_buried_in_repeats`, `a_thousand_nodes_get_through_to_a_server_too_slow_to_answer_them_all_in_time` |
| On 1,000 nodes, a database node that could read only some 1,300 messages a second buried itself. As a replica it asked the whole fleet about the writer every 100 ms, unread answers or not. As the writer it took every node for unreached by its relays, sent to all directly, and so never caught up. This was first blamed on the simulated reader, which was made quicker; that has been undone. | 69999 | A replica keeps to a sample while that is unanswered. A writer bypasses relays for about fifty nodes at a time. | The seed, with the reader as it was. |
| A thousand nodes still took over 90 s to start on a slow embedded store: its answers came just after their calls had timed out, and falling silent only thinned them. | 109999 | A client whose answers come late waits longer for the next, in place of falling silent. | The seed, and `a_thousand_nodes_get_through_to_a_server_too_slow_to_answer_them_all_in_time` |
| One large segment was copied at one step for each round trip, and recovery waited minutes for it. This is the weakness behind seed 538 below. | 123297 | Up to eight steps are asked for ahead. That passed, by luck, and the seed failed again a few commits later: the steps' disk operations were the limit, not the round trips. A large copy now takes larger steps. | The seed |
| When a zone returned, several handshakes could meet on a node that every commit needed, or on the writer. | A story's timing 93 | [Dials are spaced](backoff.md#handshakes-that-meet). | `a_zone_that_returns_spreads_its_handshakes_out` |

### Found once short stalls were left unhealed again
On seed 14999 a slow replica that had lost its writer asked 1,000 nodes about it ten times a second.
No answer came in time and it never found the new writer: by all signs it was buried in replies. It
now asks only a sample until some answer comes in time:
`a_replica_that_gets_no_answers_in_time_does_not_ask_the_whole_fleet`.

### Failures that were the test's own
| Failure | Why the test was wrong | Change |
|---|---|---|
| Seed 538: a copy took more than 90 s | Scheduling stalls of up to 100 ms were never healed, and the copy went in 4 KB steps. It was making progress. | Stalls of over 20 ms end with the last healing. Progress with nodes absent is still demanded under them. |
| Seeds 5017, 6360, 18098: recovery waited for ever | A disk that was harmed while it held no segment was not counted, and was then given some. So more than a zone and a node were harmed, and no operator could rightly vouch for the rest. | A harmed disk counts for as long as it is its node's present disk. |
| Seeds 125158, 128522, 134946: a node acknowledged a segment that its disk lacked | In all three, the acknowledgment was a relay's own, which is seen only as it is passed on. By then the node had stored a later assignment without that segment. The last was traced later, on the code of its time (6dffaf3): the acknowledgment named layout 4, and the disk had layout 5. | A segment is excused only if the disk's assignment is later than the acknowledgment's, and leaves it out. |
| Seed 327097: a node acknowledged 1/40, and its disk had 1/38 | The same late sighting. By then the node had stored a cut at 1/39, and dropped the slice. | Where a cut that the reply did not know annuls its point, the disk must hold the group's last slice that the cut kept. A first version excused the point altogether, and was rejected as less strict. |
| A script saw commits acknowledged on full disks | The journal is overwritten in place, which needs no room, so they were truly synced. | The script uses a disk on which overwrites need room too; seeds use both kinds. |
| A script tore no journal in twelve power cuts | It relied on a cut falling inside a short fsync. Only its own check of coverage failed. | Its fsyncs are slow, so that cuts fall inside them. |
| An etcd test timed out | A member's port was an ephemeral one, which a connection had taken. | Each test cluster has its own loopback address and fixed ports. |

## By fuzzing
[fuzzing.md](fuzzing.md) has the targets. "By hand" is hostile SQL that was written to be large or
deep, which a few kilobytes of mutated text seldom are.

| Bug | Found by | Mend | Test |
|---|---|---|---|
| A recorded layout that seats an unlisted node stopped the node that claimed it. | `frames`, `files` | A layout, geometry, history or volume state that contradicts itself does not decode. | `a_volume_that_contradicts_itself_does_not_decode` |
| One report that named a batch of the claimant's own epoch became the cut, and stopped the claimant. | `frames` | Such a report is ignored. | `a_report_of_batches_that_cannot_yet_exist_does_not_move_the_cut` |
| A record that inserted no cells, at any slot, applied. Its undo did not, which would have stopped a replica. | `pages` | It is malformed. | `inserting_no_cells_is_malformed_since_it_could_not_be_undone` |
| A scan over keys that were out of order went round for ever. | `trees` | A step that gets nowhere is `XX001`. | `a_scan_over_keys_that_are_out_of_order_fails_and_does_not_go_round_for_ever` |
| A page that passed its check and contradicted itself made the writer panic, when the record that was planned from it did not fit. | `files`, `trees` | The writer halts and names the page, as for any damaged tree. | `a_writer_whose_record_does_not_fit_a_damaged_page_stops_and_names_it` |
| Arrays and records could be small in memory and without bound to print, compare or cast: 40 nested `ROW`s double every quote 40 times. | By hand | Their extent is bounded when they are built. | `a_value_too_large_or_too_deep_to_print_is_never_built` |
| A parameter's default that called its own function recursed on an ever growing stack. | By hand | Defaults nest 16 deep. | `a_default_that_calls_its_own_function_is_an_error` |
| A query string of 2 MB took 1 GB, and one of 256 MB was let in. | By hand | Two million tokens at most. | `a_text_whose_tree_would_fill_the_memory_is_refused` |
| `translate`, `trim`, `&&` and `@>` took quadratic time, and could not be cancelled. | By hand | They sort a long list first. | `searches_of_long_lists_finish` |
| So did `LIKE`. | By hand | It gives up after 2³⁰ steps. | `a_like_that_would_run_for_hours_gives_up` |
| A line of `COPY TO` had no bound, though a result row had. | Reading | 1 GB for both. | `a_row_of_over_a_gigabyte_is_not_copied_out` |
