# The bugs, by mechanism

Each entry says how its bug showed, the cause, the fix and its test, in the words of its day. So go by the status here, and not by an entry's title.

| Status | Means |
|---|---|
| Mended | A test fails without the fix. A later rule may have replaced that fix, as the generation did for those of old metadata |
| Open, partly open | What is left is in [the known issues](../../docs/reference/known-issues.md) |
| A stated limit | No design closes what is left, and [the failure model](../../docs/guarantees.md#the-failure-model) or the feature's page states it. [The verdicts](../stated-limits.md) |
| Allowed | What is left is [a difference](../../docs/reference/sql-edge-cases.md) that PostgreSQL's manual allows, a retryable error, or a bug of PostgreSQL 15 |

Five ids have no file of their own: U12 is with U13, W131 with W130, W142 with W140, W192 with W190, and W262 with W260.
[Bugs found](../bugs-found.md) lists those from before the ids.

## Old disks, and the cut
| Bug | Status |
|---|---|
| [V1: two old disks left half a transaction, and nobody reported it](V1-half-a-transaction-after-old-disks.md) | Mended |
| [W14900: a node's filters and remembered pages outlive a cut that loses commits](W14900-filters-and-remembered-pages-outlive-a-cut.md) | Mended |
| [V3: one old disk voted, if its boot's number had not risen](V3-old-disk-in-the-same-boot.md) | A stated limit |
| [V4: an old disk passed its mark because it had more frames](V4-old-disk-with-more-frames.md) | Mended |
| [V6: a restart on three copies needs an operator](V6-operator-needed-after-a-restart-on-three-copies.md) | **Open** |
| [V8: a replica recorded a cut below commits that it had shown](V8-cut-below-what-the-claimant-has-shown.md) | Mended |
| [V9: two old disks lost acknowledged commits](V9-two-old-disks-lose-commits.md) | Mended |
| [V12: recovery waited for ever to copy a batch that nobody had acknowledged](V12-kept-batch-that-cannot-be-copied.md) | Mended |
| [W1: a boot on an old disk could take the number of a checked one](W1-two-boots-with-one-number.md) | Mended |
| [W33: recovery advised vouching for disks that it knew to be old, when the others would do](W33-advice-to-vouch-for-old-disks.md) | Mended |
| [W110: a torn volume could never be opened, and `status` said that it would resume](W110-torn-volume-could-never-be-opened.md) | Mended |
| [W111: the right disk was condemned after its node had waited on an old copy](W111-right-disk-condemned-after-an-old-copy.md) | Mended |
| [W150: one old disk that fitted its local mark could lose a commit](W150-one-old-disk-that-fits-its-local-mark.md) | A stated limit |
| [W151: a kill while nodes registered made recovery need an operator](W151-a-kill-while-nodes-register-needs-an-operator.md) | Mended |
| [W152: after a rebuild, two old disks could outvote two late nodes](W152-two-old-disks-after-a-rebuild.md) | Mended |
| [W161: recovery waited for a copy between nodes that could not reach each other](W161-holder-carries-a-kept-batch.md) | Mended |
| [W211: three intact disks waited for a fourth that could never come](W211-three-intact-disks-waited-for-a-fourth.md) | **Open** |
| [W250: the word for one tear applied to another](W250-word-for-a-tear-applied-to-another.md) | Mended |
| [W470: three folders that were put back from copies lost commits](W470-three-copied-folders-lost-commits.md) | Mended |
| [W472: `status` forbade the `vouch` that it offered for copied folders](W472-status-forbade-the-vouch-that-it-offered.md) | Mended |
| [W481: metadata from during a repair lost a commit that the newcomers had](W481-a-commit-that-only-newcomers-could-show.md) | Mended |
| [W482: a newcomer's batch that could not be copied held recovery up for good](W482-a-newcomers-batch-held-recovery-up.md) | Mended |
| [W491: `status` said that a wait for `vouch` would end by itself](W491-status-promised-that-a-wait-for-vouch-would-end.md) | Mended |
| [W505, W507: a boot with a lower number than a forgotten one was ignored for good](W505-a-lower-boot-was-ignored-for-good.md) | Mended |
| [W620: three disks whose files were copied into the old folders lost commits](W620-files-copied-into-the-old-folder.md) | Mended |
| [W621: a copy with the original's inode number passed for a move](W621-copy-with-the-same-inode-number.md) | Mended |
| [W622: a journal with a garbled time of birth passed for a copy](W622-garbled-birth-passed-for-a-copy.md) | Mended |
| [N102: An unmounted disk counts as a lost one](N102-unmounted-disk-counts-as-lost.md) | Mended |
| [W3100: A restore of only the changed files is not noticed](W3100-restore-of-changed-files-is-not-noticed.md) | Mended |

## Old or cloned metadata
| Bug | Status |
|---|---|
| [O3: two etcd clusters gave one epoch two writers](O3-two-stores-granted-one-epoch.md) | Mended |
| [U50: a version from a lost metadata store matched in its replacement](U50-version-of-a-lost-store.md) | Mended |
| [V2: metadata from before a change of membership opened the volume](V2-old-metadata-opens-the-volume.md) | Mended |
| [V10 and V11: database nodes took two epochs of one number for the same](V10-one-epoch-with-two-claimants.md) | Mended |
| [W30: a node whose start the metadata store had forgotten was never used again](W30-forgotten-registration.md) | Mended |
| [W140, W141, W142: holders, and a metadata store that has restarted](W140-a-deposed-writer-went-on-with-old-metadata.md) | Mended |
| [W143, W144: etcd's proxies were refused, and parts could stay behind](W143-etcd-proxies-were-refused.md) | Mended |
| [W190, W191, W192: a watch over the store that had seen nothing](W190-a-watch-that-had-seen-nothing.md) | Mended |
| [W230, W231, W240: an old disk confirmed old metadata](W230-an-old-disk-confirms-old-metadata.md) | Mended |
| [W241: a restore of etcd from a snapshot went unseen](W241-an-etcd-snapshot-was-restored-unseen.md) | Mended |
| [W242: an operator's word for one recovery confirmed old metadata in another](W242-an-old-vouch-confirmed-old-metadata.md) | Mended |
| [W243: a store that was restored between two reads was believed](W243-a-restore-between-two-reads.md) | Mended |
| [W247: old metadata that came without its confirmation was trusted](W247-old-metadata-without-its-confirmation.md) | Mended |
| [W248: a deposed writer overwrote its successor's confirmation](W248-a-deposed-writer-overwrote-a-confirmation.md) | Mended |
| [W420: the mark of a new store excused old metadata](W420-the-mark-of-a-new-store-excused-old-metadata.md) | Mended |
| [W440: a deposed writer spoilt its successor's confirmation of the store](W440-a-deposed-writer-spoilt-the-confirmation.md) | Mended |
| [W473: a new volume was begun during a restore, and its mark excused old metadata](W473-a-new-volume-was-begun-during-a-restore.md) | Mended |
| [W480: a `vouch` that came back with a copy of the metadata confirmed that copy](W480-a-vouch-came-back-with-a-copy.md) | Mended |
| [W490: the mark of a new store was tied to an old layout](W490-the-mark-of-a-new-store-was-tied-to-an-old-layout.md) | Mended |
| [W502, W503: a confirmation that lands late puts the metadata store in doubt](W502-W503-a-confirmation-lands-late.md) | Mended |
| [W504: a deposed claimant writes to an old copy of the metadata](W504-a-deposed-claimant-writes-to-old-metadata.md) | Mended |
| [W506: a claim that began in doubt discards a watch that has begun since](W506-a-claim-in-doubt-discards-a-watch.md) | Mended |
| [W530: a copy of a store that no writer had confirmed was trusted](W530-a-copy-of-an-unconfirmed-store-was-trusted.md) | Mended |
| [W531: a new volume spoke for the old copy that was written over it](W531-a-new-volume-spoke-for-the-copy-that-replaced-it.md) | Mended |
| [W532 to W534: a new volume still spoke for the old copy that was written over it](W532-W534-a-new-volume-still-spoke-for-an-old-copy.md) | Mended |
| [W570: a replica that had heard the writer, but not its map, trusted old metadata](W570-a-watch-without-the-writers-map.md) | Mended |
| [W571: a claim took its watch from the writer, and its map from before](W571-a-claim-held-against-an-earlier-map.md) | Mended |
| [W572 and W573: a watch spoke for a value older than the one that it rested on](W572-W573-a-watch-spoke-for-an-older-layout.md) | Mended |
| [W574: a claim carried an operator's word across a restore](W574-a-claim-carried-a-vouch-across-a-restore.md) | Mended |
| [W575: the node that made the volume had no watch that could lapse](W575-the-maker-of-a-volume-had-no-watch.md) | Mended |
| [W576: a look at the store counted from when its answer was read](W576-a-look-counted-from-its-answer.md) | Mended |
| [W577: a slow store uses a holder's watch up](W577-a-slow-store-uses-the-watch-up.md) | Mended |
| [W578: a watch forgot a layout that only storage nodes had named](W578-a-watch-forgets-what-storage-has-seen.md) | Mended |
| [W579: the writer's answers speak for a clone of the store](W579-a-writer-speaks-for-a-clone-of-the-store.md) | Mended |
| [W720: the maker of a volume began its watch again at each attempt](W720-a-maker-began-its-watch-twice.md) | Mended |
| [W721: every commit waited for every change of seats](W721-every-commit-waited-for-every-change-of-seats.md) | Mended |
| [W722: a withheld commit was released after the store had gone back](W722-a-commit-was-released-after-the-store-went-back.md) | Mended |
| [W723: a successor shows a commit that was being withheld](W723-a-successor-shows-a-withheld-commit.md) | Mended |
| [W724: the referee took a deposed writer's layout on an old copy for the latest](W724-a-deposed-writer-changed-the-layout-of-an-old-copy.md) | Mended |
| [W725: a successor that has just started needs the store, though no seat has changed](W725-a-new-successor-needs-the-store.md) | Mended |
| [W730: a replica that has found the store old still doubts it when the right one is back](W730-a-restore-that-is-undone-costs-the-watch.md) | Mended |
| [O114: metadata from during a restore told every storage node to empty its folder](O114-old-metadata-told-nodes-to-empty-their-folders.md) | Mended |
| [W1900: a machine that was adopted on old metadata is never used](W1900-an-adoption-on-old-metadata.md) | Mended |
| [W1600: a repeated `restore` led the operator to empty the restored cluster's folders](W1600-a-repeated-restore-led-to-emptied-folders.md) | Mended |
| [W1601: acknowledged nodes went on waiting when the right metadata was back](W1601-acknowledged-nodes-waited-though-the-store-was-back.md) | Mended |
| [W1602: `status` doubted a certain loss, and promised that no disk would be erased](W1602-status-doubted-a-certain-loss.md) | Mended |
| [N101: A disk that was declared lost or adopted away loses commits if it returns with old metadata](N101-a-disk-that-was-declared-lost-or-adopted-away-loses-commits-if-it-returns-with-old-metadata.md) | **Partly open** |
| [N103: Metadata from before the upgrade to 0.2.0 is not reliably refused](N103-metadata-from-before-the-upgrade.md) | Mended |
| [N126: Metadata newer than the disks makes nodes erase their disks](N126-newer-metadata-erases-disks.md) | Mended |
| [W1603: a loss is shown as old metadata if its only witness dies](W1603-a-witness-that-dies-calls-a-loss-old-metadata.md) | Mended |

## Lost metadata, and its size
| Bug | Status |
|---|---|
| [C1 and N4: an emptied metadata store was not put back, or only in part](C1-emptied-store-not-put-back.md) | Mended |
| [O4: a rebuild from old `inspect --json` files opened an empty database](O4-rebuild-from-old-files.md) | Mended |
| [U57: `rebuild-metadata` gave up on a store that was slow to answer](U57-rebuild-beside-a-slow-store.md) | Mended |
| [U59: a volume that could not grow stopped every commit](U59-volume-that-cannot-grow.md) | Mended |
| [V7, N3, N5, K1: `rebuild-metadata` refused fleets that had every commit](V7-N3-N5-K1-rebuild-refuses-a-sound-fleet.md) | **Partly open** |
| [V13: `rebuild-metadata` overlooked the only current disk](V13-rebuild-overlooks-a-disk.md) | Mended |
| [V14 and K3: a metadata store that took no writes looked healthy](V14-store-that-takes-no-writes.md) | Mended |
| [V15: a fleet that ran once with its disks not mounted never opened again](V15-empty-groups-left-the-real-disks.md) | **Partly open** |
| [W20: `rebuild-metadata --lost` knew a disk only by its address](W20-lost-disk-matched-by-address.md) | Mended |
| [W21, W22: the volume's metadata outgrew a request to etcd, and a relay's frame](W21-metadata-outgrew-a-request.md) | Mended |
| [W90: a rebuild forgot the newest disk that it was shown](W90-rebuild-forgot-the-newest-disk.md) | Mended |
| [W145: `--disks-suffice` made a group empty if all its disks were missing](W145-a-missing-group-was-made-empty.md) | Mended |
| [W221: no rebuild, even on an operator's word, just after an empty group was repaired](W221-no-rebuild-after-an-empty-group-was-repaired.md) | Mended |
| [W261: the history of epochs grows until the volume does not open](W261-history-is-never-pruned.md) | Mended |
| [W360: a damaged map of free pages panicked the writer](W360-damaged-map-panicked-the-writer.md) | Mended |
| [N152: `rebuild-metadata` dropped the warning that a volume is torn](N152-a-rebuild-dropped-the-warning-of-a-tear.md) | Mended |
| [F5: with old metadata, a volume that outgrows its groups stops every commit, with no error](F5-old-metadata-then-growth-stops-all-commits.md) | Mended |
| [O109: after step 2 of `MetadataLost`, the alert pages for ever, and a writer refuses to hand over](O109-metadatalost-pages-for-ever.md) | Mended |
| [O113: with `--etcd`, `rebuild-metadata` asks for `--lost` and then refuses it](O113-rebuild-without-a-file-cannot-name-a-lost-disk.md) | Mended |
| [W3801: An emptied store and stopped storage nodes wait for each other](W3801-an-emptied-store-and-stopped-nodes-wait-for-each-other.md) | Mended |
| [W5201: a writer with three copies makes the store an old copy](W5201-a-writer-with-three-copies-makes-the-store-an-old-copy.md) | **Partly open** |
| [W5202: a commit that fits in free pages is refused](W5202-a-commit-that-fits-in-free-pages-is-refused.md) | Mended |
| [W5203: large commits together outrun their groups](W5203-large-commits-together-outrun-their-groups.md) | Mended |

## Names, copies and boots
| Bug | Status |
|---|---|
| [D10: the last boot's tasks wrote beside the next boot](D10-old-boot-wrote-beside-the-new.md) | Mended |
| [O1, O1b, O1c, O2: a copy of a cluster erased or took over the original](O1-copy-erases-the-original.md) | **Partly open** |
| [O5 and O5b: a node worked by path, so a late mount had it delete its real disk](O5-node-worked-by-path.md) | Mended |
| [W254: a folder could be taken for a copy of itself](W254-folder-taken-for-a-copy-of-itself.md) | Mended |
| [W471: two kinds of copied folder passed for a move](W471-two-copies-passed-for-moves.md) | Mended |
| [W7100: a manifest's garbled birth passes for a copy](W7100-a-manifests-garbled-birth-passes-for-a-copy.md) | Mended |

## Failover, hand-over and fresh reads
| Bug | Status |
|---|---|
| [K2: a hand-over while the metadata store was down stopped every commit and read](K2-hand-over-without-the-metadata-store.md) | **Partly open** |
| [N6: a slow writer was buried by its own heartbeats](N6-writer-buried-by-its-heartbeats.md) | Mended |
| [T7 and H1: a session went on after a failover had taken its commit or its temporary tables](T7-session-goes-on-after-a-failover.md) | Mended |
| [U51: a handover went to the dead process of a restarted replica](U51-handover-to-a-dead-process.md) | Mended |
| [U52: `switchover` tried each step once](U52-switchover-tried-once.md) | Mended |
| [U54: logins were refused while a lease was late](U54-login-during-a-late-lease.md) | Mended |
| [U56: `status` hid why a replica could not find the writer](U56-replica-without-the-store.md) | Mended |
| [U64: a writer that stalled as its connections were reset was replaced](U64-needless-failover-after-a-reset.md) | Mended |
| [U65: a read on a writer that was cut off was told that it had been canceled](U65-held-read-told-of-a-cancel.md) | Mended |
| [V5: nobody took over from a writer that was left with three copies](V5-no-takeover-from-a-writer-with-three-copies.md) | Mended |
| [W31: a node whose clock stood still during a pause answered stale reads](W31-clock-that-stands-still.md) | Mended |
| [W32: a writer that cannot reach the only spare disk was not replaced](W32-writer-cut-off-from-the-spare.md) | Mended |
| [W170: a short `statement_timeout` ended the connections of readers](W170-short-timeout-ends-a-reader.md) | Mended |
| [W171: a switchover ended the connections that were reading](W171-hand-over-ends-readers.md) | Mended |
| [W172: a replica ignored cancels and timeouts while it waited for the writer](W172-cancel-lost-on-a-replica.md) | Mended |
| [W173: requests could keep a replica that lagged a little from ever being fresh](W173-answers-pushed-out.md) | Mended |
| [W244: a writer that reached two of the last three copies was not replaced](W244-a-writer-with-two-copies-was-not-replaced.md) | Mended |
| [W260, W262: a writer with three copies and no metadata store could not hand over](W260-no-hand-over-on-three-copies.md) | Mended |
| [W263: a takeover on three copies turned a passing stall into a wait for an operator](W263-a-takeover-for-repair-needed-an-operator.md) | Mended |
| [W331: a pool kept a connection to a former writer](W331-pool-kept-a-connection-to-a-former-writer.md) | Mended |
| [W367: a takeover for repair overlooked the witnesses of a rebuild](W367-takeover-for-repair-after-a-rebuild.md) | Mended |
| [Two clients held one advisory lock after a switchover](advisory-lock-from-a-former-writer.md) | Mended |
| [A5: a session on a replica sees a sequence go back at a switchover](A5-sequence-goes-back-on-a-replica.md) | Mended |
| [A8: a failover from a paused writer aborts every busy long snapshot on the replicas with `57P03`](A8-failover-ends-a-replicas-snapshot.md) | Mended |
| [D101: after etcd's machines hang and are reset, nodes wait for ever in a TLS handshake, and there is no failover](D101-a-handshake-with-etcd-never-ends.md) | Mended |
| [D102: after `systemctl reload haproxy`, open connections stay on a silent writer](D102-after-a-reload-haproxy-leaves-clients-on-a-silent-writer.md) | Mended |
| [D103: after a replica has been restarted, cancels through HAProxy go to another replica and do nothing](D103-a-cancel-through-haproxy-reaches-another-replica.md) | **Partly open** |
| [D104: an etcd member that becomes a cluster of its own in a term that nodes know is believed, and there is no failover](D104-a-stray-etcd-member-in-a-known-term-is-believed.md) | Mended |
| [D105: the documented change of authority stops all traffic through the shipped HAProxy](D105-a-change-of-authority-stops-all-traffic-through-haproxy.md) | Mended |
| [F1: one INSERT of 25 MB deposes a writer whose link is slow](F1-insert-on-a-slow-link-deposes-the-writer.md) | **Partly open** |
| [F2: a switchover gives up a working writer for a replica that cannot open the volume](F2-switchover-to-a-replica-that-cannot-open.md) | Mended |
| [F3: /writer answers 503, and status says "unavailable", while every commit succeeds](F3-writer-check-fails-while-commits-succeed.md) | Mended |
| [N117: A stall of all storage and the metadata store for 1.5 s ends every session](N117-a-stall-of-all-storage-and-the-metadata-store-for-1-5-s-ends-every-session.md) | Mended |
| [O101: one storage node that restarts on 0.2.0 leaves a running 0.1.0 cluster without failover, for good](O101-one-new-node-disables-a-0.1.0-cluster.md) | **Open** |
| [O107: `ZoneLost` leaves the zone's etcd member dead while `status` is healthy, so the next lost zone has no failover](O107-zonelost-forgets-the-zones-etcd-member.md) | Mended |
| [W1000: each automatic hand-over doubles the node's next wait, even if it succeeded](W1000-each-hand-over-doubles-the-next-wait.md) | Mended |
| [W1001: after a failover takes a `DROP DATABASE` back, any error in that database ends its session on the former writer](W1001-lost-drop-database-makes-every-error-fatal.md) | Mended |
| [W1002: a writer that hands over for want of the metadata store keeps its clients, and answers every write with `57P03`](W1002-former-writer-keeps-its-clients-retrying.md) | Mended |
| [W1003: an idle snapshot on a replica ends with `40001` once that replica has been the writer](W1003-a-term-as-writer-ends-a-replicas-idle-snapshot.md) | Mended |
| [W2401: nobody takes over from a dead writer while storage's answers take over 0.6 s](W2401-no-failover-when-storage-answers-late.md) | Mended |
| [W2402: after one burst of writes, a replica on a slow link goes on refusing reads](W2402-replica-on-a-slow-link-never-recovers-from-a-burst.md) | Mended |
| [W2403: a writer whose link has a long delay refuses every login, and a sound replica never takes over](W2403-writer-with-a-late-link-serves-nobody-and-stays.md) | Mended |
| [W2405: a relay that cannot reach its lane is kept, and every commit takes 0.8 s](W2405-relay-that-cannot-reach-its-lane-is-kept.md) | Mended |
| [W5100: a late replica ignores a revocation](W5100-a-late-replica-ignores-a-revocation.md) | Mended |
| [W5101: two sessions hold one advisory lock](W5101-two-sessions-hold-one-advisory-lock.md) | Mended |
| [W6000: a failover ends a report that is one request](W6000-a-failover-ends-a-report-that-is-one-request.md) | Mended |
| [W7000: a late replica overlooks `statement_timeout`](W7000-a-late-replica-overlooks-the-statement-timeout.md) | Mended |
| [W6701: a promoted session shows a value that was never drawn](W6701-a-promoted-session-shows-a-value-that-was-never-drawn.md) | Mended |
| [K203: A deposed writer whose clocks stood still can commit again, through a restarted node whose cloned disk served its successor](K203-a-deposed-writer-whose-clocks-stood-still-can-commit.md) | **Open** |
| [K235: No storage node starts while etcd is down, so the third restart stops commits](K235-no-storage-node-starts-without-etcd.md) | **Open** |
| [K238: After etcd is restored from a snapshot, nothing fails over, repairs or starts](K238-nothing-fails-over-after-etcd-is-restored.md) | **Open** |
| [K241: A writer does not hand over if etcd takes none of its writes, or if only its incoming packets are lost](K241-a-writer-whose-writes-to-etcd-fail-does-not-hand-over.md) | **Open** |
| [K278: A slow disk that has been drained is called well once it is idle, gets its seats back, and slows commits again](K278-a-drained-slow-disk-gets-its-seats-back-while-it-is-still-slow.md) | **Open** |
| [W11400: A writer that is starved of CPU in slices of half a second keeps its role for 15 s or more](W11400-a-writer-that-is-starved-in-long-slices-keeps-its-role.md) | **Open** |
| [W11401: A busy writer on a narrow link never hands over, since its backlog counts as a large commit](W11401-a-busy-writer-on-a-narrow-link-never-hands-over.md) | **Open** |
| [W11402: A busy writer whose large packets to storage are lost is not replaced, and commits stop](W11402-a-writer-whose-large-packets-are-lost-is-not-replaced.md) | **Open** |
| [W11403: While a zone is out, one voter whose large packets are lost stops a busy writer for over a minute](W11403-a-voter-whose-large-packets-are-lost-stops-commits-beside-ready-standbys.md) | **Open** |
| [W11404: A writer that gets acknowledgments but no pages stays the writer, while `status` says healthy](W11404-a-writer-that-gets-no-pages-stays-and-status-says-healthy.md) | **Open** |
| [W12400: With over half a second's round trip to storage, a new writer never gets a lease, and serves nobody](W12400-a-new-writer-gets-no-lease-over-a-long-round-trip.md) | **Open** |
| [W13109: Nodes never reconnect while their first name server is down](W13109-nodes-never-reconnect-while-their-first-name-server-is-down.md) | **Open** |

## Damage, condemned disks and repair
| Bug | Status |
|---|---|
| [D2: the scrubber wrote new parity over bad bytes, and copies spread them](D2-scrubber-blessed-damage.md) | Mended |
| [D3: a layer file that had been cut short was never noticed](D3-truncated-layer-file.md) | Mended |
| [D12: one bad bit in the orders turned an idle node's segments into empty voters](D12-older-orders-left-empty-voters.md) | Mended |
| [W212: `status` said healthy while nodes knew of damaged layers](W212-status-healthy-with-damaged-layers.md) | Mended |
| [W213: eight layers that could not be fetched stopped the repair of every later group](W213-repairs-starved.md) | Mended |
| [W220: a condemned disk that cannot speak for its commits was erased](W220-condemned-disk-that-cannot-speak-for-its-commits.md) | Mended, but for a stated limit |
| [W251: layers were erased on the word of half a journal](W251-layers-erased-on-the-word-of-half-a-journal.md) | Mended |
| [W252: a disk that was half erased was set aside for good](W252-half-erased-disk-set-aside.md) | Mended |
| [W253: layers that were set aside did not make way for a copy that was refused](W253-set-aside-layers-kept-from-a-refused-copy.md) | Mended |
| [W275, W276: a restart forgot damaged layers, and nothing else ever cleared them](W275-W276-damage-marks-lasted-as-long-as-the-process.md) | Mended |
| [W277: one layer that no peer could give held up its segment's other repairs, and all repair was slow](W277-one-hopeless-layer-held-up-its-segment.md) | Mended |
| [W278: layer files that were removed under a running node went unnoticed until it restarted](W278-removed-layer-files-went-unnoticed.md) | Mended |
| [W279: a whole copy was thrown away because its manifest did not fit](W279-whole-copy-thrown-away-for-its-manifest.md) | Mended |
| [W280: a condemned disk was erased on the word of copies that knew they were damaged](W280-last-sound-copy-erased-on-the-word-of-damaged-ones.md) | Mended |
| [W281, W282, W283: the rescue of removed files spoiled a folder that was put back, missed the small files, and filled the disk](W281-W283-rescue-of-removed-files.md) | Mended |
| [W284: a condemned disk was erased on the word of a copy that had since been lost](W284-erased-on-a-stale-answer.md) | Mended |
| [W285: damage that is found on a full disk is forgotten by a restart](W285-damage-forgotten-on-a-full-disk.md) | Mended |
| [W365: layers with the last copy of a commit were erased for their room](W365-last-copy-erased-for-room.md) | **Partly open** |
| [W366: a former disk's files were erased on the word of old metadata](W366-former-disk-erased-on-the-word-of-old-metadata.md) | Mended |
| [W368: layers were erased though nobody had been asked about their groups](W368-layers-of-segments-that-the-older-orders-lack.md) | Mended |
| [W3101: A disk with a ruined journal was erased with no alarm](W3101-ruined-journal-is-erased-with-no-alarm.md) | Mended |
| [W3501: a disk beyond a drawn start raised no alarm](W3501-a-disk-beyond-a-drawn-start-raised-no-alarm.md) | Mended |
| [F4: a storage node that cannot dial its peers is never caught up or replaced, so the loss of a zone stops commits for good](F4-node-that-cannot-dial-peers-is-never-replaced.md) | Mended |
| [J7: a storage node that is out of descriptors when it is first told to archive panics](J7-first-backup-order-without-descriptors-kills-the-node.md) | Mended |
| [N114: A reboot under a live writer stops commits until `vouch`: a regression](N114-a-reboot-under-a-live-writer-stops-commits-until-vouch-a-regression.md) | **Open** |
| [N115: A tie after a zone and a node needs an operator: a regression from 0.1.0](N115-tie-after-a-zone-and-a-node.md) | **Open** |
| [N153: A writer halts on a damaged tree](N153-a-writer-halts-on-a-damaged-tree.md) | **Partly open** |
| [W2400: a storage node on a slow link fetches the same slices again and again, and commits that need it wait](W2400-node-on-a-slow-link-drowns-in-its-own-pulls.md) | Mended |
| [W2404: an urgent repair stays with a source on a slow link, though a fast one has the data](W2404-urgent-repair-stays-with-a-slow-source.md) | Mended |
| [W4014: a node waits on after its damaged files are moved](W4014-a-node-waits-on-after-its-damaged-files-are-moved.md) | Mended |
| [W6003: a voter that answers but gets no log is never replaced](W6003-a-voter-that-gets-no-log-is-never-replaced.md) | Mended |
| [W9221: lost pulls raised the patience, and put off the copy that would end a stall](W9221-lost-pulls-held-up-urgent-repair.md) | Mended |
| [W11702: A storage node that reaches its limit on open files never recovers, and is reported as full and damaged](W11702-a-storage-node-that-reaches-its-limit-on-open-files-never-recovers.md) | **Open** |
| [W13000: After a power cut, one unreadable sector in an unused part of a journal stops its node, and keeps the volume closed](W13000-one-unreadable-sector-keeps-the-volume-closed-after-a-power-cut.md) | **Open** |
| [W13001: A storage node whose disk fails every read keeps its votes](W13001-a-disk-that-cannot-be-read-keeps-its-votes-for-ever.md) | **Open** |
| [W13002: `status` calls a disk that fails its writes full](W13002-status-calls-a-failed-disk-full-and-says-to-free-space.md) | **Open** |

## Room on disks and in journals
| Bug | Status |
|---|---|
| [D1: one hot page under an old snapshot exhausted every copy's memory](D1-hot-page-exhausted-memory.md) | Mended |
| [D4: a commit that fitted only some journals stopped the volume for good](D4-batch-larger-than-a-journal.md) | **Partly open** |
| [D6: a node with its reserve free could not catch up, because eight copies shared that room](D6-copies-filled-the-disk.md) | Mended |
| [D7, D8: free pages were not erased, so an empty database could refuse every write](D7-D8-free-pages-never-erased.md) | Mended |
| [D9: a node that caught up while commits waited for it could fill its journal for good](D9-pulled-slices-pinned-the-journal.md) | Mended |
| [D11: `journal_mb` above 2048 panicked every new storage node](D11-large-journal-setting.md) | Mended |
| [D13: the log that an old snapshot held back was not folded when it ended](D13-ended-snapshot-log-never-folded.md) | Mended |
| [N1, N2: one statement could fill the disks, after which nothing committed](N1-N2-one-statement-fills-the-disks.md) | Mended |
| [W130, W131: `DELETE` did not lead out of nearly full disks, and `TRUNCATE` could fill them](W130-deletions-did-not-lead-out-of-full-disks.md) | **Partly open** |
| [W132: free pages that an earlier build left unerased kept their room](W132-pages-of-earlier-builds-never-erased.md) | Mended |
| [W133: a full disk was not emptied by a `DROP`](W133-full-disk-not-emptied-by-a-drop.md) | **Partly open** |
| [W200: on nearly full disks, a transaction that deleted and updated was refused though it fitted](W200-removals-in-place-had-other-leaves-copied.md) | Mended |
| [W245: disks with no room to overwrite hold up their own replacement](W245-full-disks-cannot-witness-a-repair.md) | **Open** |
| [W246: the journal took the room that a full disk needed to free itself](W246-the-journal-took-the-last-room-of-a-disk.md) | Mended |
| [W249: a file system that reports no size counted as full](W249-a-file-system-without-a-size-counted-as-full.md) | Mended |
| [W290: a few scattered rows could use up storage's reserve](W290-scattered-rows-used-up-the-reserve.md) | Mended |
| [W294: on small disks, commits were never refused while storage was away](W294-paced-commits-were-never-refused.md) | Mended |
| [W295: nearly full disks had unlimited room while none of them answered](W295-silent-disks-had-unlimited-room.md) | Mended |
| [W430: on nearly full disks, a `DROP` was refused behind a crowd of small commits](W430-a-drop-was-refused-behind-a-crowd.md) | Mended |
| [W431: a merge took the last room of a nearly full disk, and gave none back](W431-a-merge-took-the-last-room.md) | Mended |
| [W540: the room of scattered deleted rows waits until the disk is nearly full](W540-deleted-rows-wait-for-a-nearly-full-disk.md) | Mended |
| [W541: the reserve did not cover rewriting the segments](W541-the-reserve-did-not-cover-rewriting.md) | Mended |
| [W542: a segment that shared its file was reserved for twice](W542-a-segment-was-reserved-for-twice.md) | Mended |
| [W580: the room of scattered deleted rows waits on a node that is never idle](W580-deleted-rows-wait-on-a-node-that-is-never-idle.md) | **Open** |
| [J2: standbys keep their room while a write that would fit without them is refused](J2-standbys-keep-their-room-while-a-write-is-refused.md) | Mended |
| [J5: nearly full storage refuses a lone DROP TABLE or TRUNCATE of a table with many partitions](J5-nearly-full-storage-refuses-drop-and-truncate.md) | Mended |
| [J6: on nearly full disks, a table that is dropped under a snapshot does not give its room back](J6-table-dropped-under-a-snapshot-keeps-its-room.md) | Mended |
| [W4901: inserts eat the reserve while standbys cannot be dropped](W4901-inserts-eat-the-reserve-while-standbys-cannot-be-dropped.md) | Mended |
| [W4902: a hopeless write drops every standby](W4902-a-hopeless-write-drops-every-standby.md) | Mended |
| [W6002: a nearly full voter is never replaced, so the loss of a zone stops payments](W6002-a-nearly-full-voter-is-never-replaced.md) | Mended |
| [W6700: added nodes stay nearly empty while inserts are refused](W6700-added-nodes-stay-nearly-empty-while-inserts-are-refused.md) | Mended |
| [W6702: new groups on nearly full disks have payments refused](W6702-new-groups-on-nearly-full-disks-refuse-payments.md) | Mended |
| [W6703: a refused load has payments refused on half empty disks](W6703-a-refused-load-has-payments-refused-on-half-empty-disks.md) | Mended |

## Trees, large commits and old snapshots
| Bug | Status |
|---|---|
| [E1, E1b: a row that was written twice beside a large value was stored wrongly](E1-row-written-twice.md) | Mended |
| [E2: a load was linked into another table](E2-load-linked-into-another-table.md) | Mended |
| [E3: about a thousand chosen keys destroyed a table](E3-tree-gained-a-level-per-split.md) | Mended |
| [E4: one transaction over many small tables stopped all commits](E4-batch-over-many-roots.md) | Mended |
| [E5: rows that a load had spilled reached a statement that began before them](E5-spilled-rows-reached-an-open-statement.md) | Mended |
| [E6: large commits side by side overfilled a batch](E6-loads-overfilled-a-batch.md) | Mended |
| [E7: a running query failed with 40001 because somebody loaded rows](E7-size-of-a-freed-tree.md) | Mended |
| [H3: a large load was charged for locks that it did not hold](H3-load-charged-for-locks-it-did-not-hold.md) | Mended |
| [H4: a SERIALIZABLE transaction that loaded 128 MB could never commit](H4-spills-pushed-out-the-history.md) | Mended |
| [H5: a table with ten indexes could not be loaded or rebuilt beyond 1 GB](H5-many-indexes-never-spilled.md) | Mended |
| [H6: a COPY asked only once whether it had outgrown its table](H6-copy-asks-once.md) | Mended |
| [N7, U62: leaves with long values were left to the applier](N7-U62-long-values-were-left-to-the-applier.md) | Mended |
| [N11: a new writer forgot how much log a snapshot held back](N11-new-writer-forgot-what-a-snapshot-holds.md) | Mended |
| [U14: a limit of ours was reported as one of PostgreSQL's](U14-long-value-beside-a-long-primary-key.md) | Mended |
| [W162: leaves that small commits had spoiled held up all later commits](W162-spoiled-leaves-held-up-later-commits.md) | **Partly open** |
| [W163: the leaves of a spill outgrew the cache](W163-leaves-of-a-spill-outgrew-the-cache.md) | Mended |
| [W164: log that a replica had skipped was counted by nobody](W164-skipped-log-was-counted-by-nobody.md) | Mended |
| [W291, W292: commits that overran a batch only together used up storage's reserve](W291-W292-commits-overran-a-batch-together.md) | Mended |
| [Nothing checked a record before it was logged](checks-before-logging.md) | Mended |
| [A statement's own log ended its snapshot, and a restore lost primary keys](own-log-ended-a-snapshot.md) | Mended |
| [J4: one bad bit in a sort's file changed a committed row](J4-a-sorts-file-had-no-checksum.md) | Mended |
| [N124: a load may end a replica's long read (not shown)](N124-a-load-and-a-replicas-long-read.md) | Not shown |
| [W9220: a round's bound left out the separators of a tree that grows from one leaf](W9220-a-rounds-bound-left-out-a-new-trees-separators.md) | Mended |
| [W10400: random keys slow down as the ledger outgrows its cache](W10400-random-keys-slow-down-as-the-ledger-outgrows-its-cache.md) | Mended |

## Replies that left before they were durable
| Bug | Status |
|---|---|
| [T10: `txid_current()`, an application name and an advisory key were shown before they were durable](T10-transaction-id-shown-before-durable.md) | Mended |
| [W560: a count told of a duplicate that was not durable](W560-a-count-told-of-a-duplicate-too-early.md) | Mended |
| [W561: a `40001` told of a commit that was not durable](W561-a-conflict-told-of-a-commit-too-early.md) | Mended |
| [W562: an upsert's count told of a row that was not durable](W562-an-upserts-count-told-of-a-row-too-early.md) | Mended |
| [W564: a refused `COMMIT` told of a commit that was not durable](W564-a-refused-commit-told-of-another-too-early.md) | Mended |
| [N105: A reply can rest on a commit that is not durable](N105-reply-rests-on-a-commit-that-is-taken-back.md) | Mended |
| [N151: With `early_results`, rows that a transaction did not lock can be stale: a regression](N151-early-results-show-a-deposed-writers-rows.md) | Mended |

## Isolation and row locks
| Bug | Status |
|---|---|
| [T3: an increment called a volatile function twice](T3-increment-calls-volatile-function-twice.md) | Mended |
| [T4: SERIALIZABLE did not count what a foreign key's check had read](T4-serializable-forgets-reads-under-freed-locks.md) | Mended |
| [T8: stable functions in one expression read different snapshots](T8-stable-calls-read-different-snapshots.md) | Mended |
| [T9 and Q24: `ALTER SEQUENCE` lost a sequence's position](T9-Q24-altered-sequence-reads-as-unused.md) | Mended |
| [T11: three corners where a statement met rows that were newer than its snapshot](T11-statements-that-met-newer-rows.md) | Mended |
| [T12 and T13: `FOR UPDATE` mixed two versions of a row, and locked too much through a view](T12-T13-for-update-of-joins-and-views.md) | Mended |
| [T14: `SET balance = balance` took no lock on a commutative column](T14-self-assignment-takes-no-lock.md) | Mended |
| [T15: above READ COMMITTED, a swap of names went unnoticed](T15-old-snapshot-uses-swapped-names.md) | Mended |
| [T17: a retry's wait for a reservation failed others with 55P03](T17-wanted-reservation-causes-lock-timeout.md) | Mended |
| [U1 and U2: DDL went by a snapshot that other DDL had overtaken](U1-U2-ddl-in-an-old-snapshot.md) | Mended |
| [U12 and U13: an update or an upsert took the lock for a change of key too late](U13-locks-for-a-change-of-key.md) | **Partly open** |
| [W101: a routine could choose its isolation level after an expression](W101-isolation-chosen-after-an-expression.md) | Mended |
| [W103: a sequence skipped values after an orderly stop](W103-sequence-skips-after-an-orderly-stop.md) | Mended |
| [W328: after a wait, `EXISTS` is tested again in full, where PostgreSQL does not](W328-exists-is-tested-again-in-full.md) | Allowed |
| [W333: `FOR KEY SHARE` showed half a transfer](W333-key-share-showed-half-a-transfer.md) | Mended |
| [W335: `FOR KEY SHARE` missed what a writer did under `FOR UPDATE`](W335-key-share-missed-a-writer-for-update.md) | Mended |
| [W345: sharers that overlapped starved a row's writer](W345-sharers-starved-a-writer.md) | Mended |
| [W412: `FOR KEY SHARE` heeds a `FOR UPDATE` that PostgreSQL can overlook](W412-key-share-picks-another-version.md) | Allowed |
| [W415: a foreign key in an old snapshot missed a write under `FOR UPDATE`](W415-foreign-key-missed-a-writer-for-update.md) | Mended |
| [W416: after a key update, `FOR KEY SHARE` did not wait for an open update](W416-key-share-passed-an-open-update.md) | Mended |
| [W417: a child that refers to another key than the primary one did not lock its parent's row](W417-child-of-a-unique-key-passes-for-update.md) | Mended |
| [W418: `ON CONFLICT DO NOTHING` overlooked a row that had changed since the snapshot](W418-do-nothing-overlooked-a-changed-row.md) | Mended |
| [W419: `DO NOTHING` and a cascade succeed where PostgreSQL fails](W419-statements-that-postgresql-fails.md) | Allowed |
| [C111: `transaction_isolation` at login was ignored](C111-a-logins-isolation-was-ignored.md) | Mended |
| [G1: a stable function's reads in a cascade did not count under `SERIALIZABLE`](G1-reads-in-a-cascade-not-counted.md) | Mended |
| [T102: a range that a parallel worker read was forgotten](T102-workers-range-forgotten.md) | Mended |
| [T106: an increment that failed on its row did not count it as read](T106-failed-increment-not-counted.md) | Mended |
| [W1101, W1107, W1404: write skew over a definition, after a rollback to a savepoint](W1101-W1107-W1404-a-rollback-unguarded-a-definition.md) | Mended |
| [N107: Two clients can believe that they hold one advisory lock](N107-an-idle-holder-of-an-advisory-lock-is-not-told.md) | Mended |
| [N137: `ON CONFLICT DO NOTHING` may overlook an update, and waits by chance](N137-read-committed-fails-with-40001-and-do-nothing-differs.md) | Allowed |
| [N154: A stable function can get `40001` at any isolation level](N154-a-stable-function-gets-40001-at-read-committed.md) | Allowed |
| [T104: a duplicate INSERT waits for a mere row lock, so a client's retry kills a refund with 40P01](T104-duplicate-insert-waits-for-a-mere-lock-and-deadlocks.md) | Mended |
| [W1104: two copies of one payment deadlock, if only one has ON CONFLICT](W1104-two-copies-of-one-payment-deadlock.md) | Mended |
| [W1405: write skew when a function is replaced](W1405-write-skew-when-a-function-is-replaced.md) | Mended |
| [W2750: write skew when a domain or an enum is altered](W2750-write-skew-when-a-type-is-altered.md) | Mended |
| [W3300: a serializable reader uses a function's new default beside old rows](W3300-a-serializable-reader-uses-a-new-default.md) | Mended |
| [W3301: write skew when a call gains an overload](W3301-write-skew-when-a-call-gains-an-overload.md) | Mended |
| [W6803: a temporary function fails another session's commit](W6803-a-temporary-function-fails-another-sessions-commit.md) | Mended |

## Foreign keys and triggers
| Bug | Status |
|---|---|
| [Q11, H2 and Q5: which generated columns a write changes](Q11-generated-values-computed-again.md) | Mended |
| [T2 and Q17: a write passed over a row that a trigger had written](T2-Q17-write-skips-row-that-a-trigger-wrote.md) | Mended |
| [W308: a foreign key from `text` to `name` let orphans in](W308-foreign-key-to-a-name.md) | Mended |
| [W313: `ON UPDATE CASCADE` left an orphan in a narrower column](W313-cascade-rounds-back-to-the-old-key.md) | Mended |
| [W317: a foreign key from `"char"` to `text` had the wrong code](W317-foreign-key-from-char-to-text.md) | Mended |
| [W318: a trigger that kept the child's old key left an orphan](W318-trigger-keeps-the-old-key.md) | Mended |
| [W319: `MATCH FULL` was not deferred](W319-match-full-was-not-deferred.md) | Mended |
| [W327: deferred triggers and checks ran in another order than PostgreSQL's](W327-deferred-triggers-out-of-order.md) | Mended |
| [W400: an action that a trigger overruled was refused too early](W400-overruled-action-was-refused-too-early.md) | Mended |
| [W401: a key that was added during its parent's `DELETE` was ignored](W401-key-added-during-the-parents-delete.md) | Mended |
| [W450: a key that was added during its parent's `TRUNCATE` was ignored](W450-key-added-during-the-parents-truncate.md) | Mended |
| [W612: the row of a statement's trigger was checked](W612-a-statement-triggers-row-was-checked.md) | Mended |
| [W616: a row that is assigned to `NEW` is converted](W616-a-row-assigned-to-new-is-converted.md) | Allowed |
| [W630: a trigger that assigned to `TG_LEVEL` lost its row](W630-a-trigger-that-set-its-level-lost-its-row.md) | Mended |
| [W655: a cascade took a child that its own statement had just inserted](W655-a-cascade-took-an-unchecked-child.md) | Mended |
| [W659: a child that an action had moved went unchecked](W659-a-child-moved-by-an-action-went-unchecked.md) | Mended |
| [W670: a trigger's `SET CONSTRAINTS` changed when the other due triggers ran](W670-set-constraints-reordered-triggers.md) | Mended |
| [W671: a `BEFORE INSERT` trigger did not see what an earlier one put in a generated column](W671-a-generated-column-between-triggers.md) | Mended |
| [W673: a deferred trigger's `STABLE` function sees writes that PostgreSQL hides from it](W673-a-stable-deferred-trigger-sees-its-statement.md) | Allowed |
| [W674: a key is checked before a trigger defers it and removes the parent](W674-a-key-is-checked-before-a-trigger-defers-it.md) | Allowed |
| [W690: a deferred trigger's cursor outlived the commit](W690-a-deferred-triggers-cursor-outlived-the-commit.md) | Mended |

## DDL, and the SQL that it stores
| Bug | Status |
|---|---|
| [M1: a routine that ran across a migration filled its row variables by the old columns](M1-row-variable-behind-a-migration.md) | Mended |
| [M2, M8, M9 and M11: DDL that spoilt an index, or dropped more than it named](M2-ddl-that-spoils-an-index.md) | Mended |
| [M3: a statement that was parsed behind a migration kept the old types](M3-parameters-behind-a-migration.md) | Mended |
| [M4: the star in a view of `SELECT * FROM f()` grew](M4-star-over-a-function-grew.md) | Mended |
| [M6: stored SQL did not notice a column that went by `CASCADE`](M6-cascade-dropped-a-column-unnoticed.md) | Mended |
| [M7: a check did not follow its column's new type](M7-check-kept-the-old-types-overload.md) | Mended |
| [M12: DDL changed what stored SQL means](M12-ddl-changed-what-stored-sql-means.md) | Mended |
| [Q1: a view over two tables of one name compared a table with itself](Q1-view-over-namesake-tables.md) | Mended |
| [Q4, X11, Q8 and Q18: stored SQL came to call another function, or could not be read back](Q4-stored-sql-calls-another-function.md) | Mended |
| [Q9 and T6: an enum's label could be renamed under stored SQL that spells it](Q9-enum-label-renamed-under-stored-sql.md) | Mended |
| [Q14, M10, M13, U17 and W72: `ALTER TABLE` tested half of a change](Q14-M10-alter-table-tested-half-a-change.md) | Mended |
| [Q27: a `BEGIN ATOMIC` body with `ON CONFLICT` did not come back from its dump](Q27-upsert-in-a-bound-body-not-restored.md) | Mended |
| [T5 and N9: `REINDEX CONCURRENTLY` beside other DDL](T5-N9-concurrent-rebuild-beside-other-ddl.md) | Mended |
| [T16: a concurrent index build never started beside overlapping transactions](T16-concurrent-build-never-starts.md) | Mended |
| [T16b: the row that had failed a concurrent build could not be mended](T16b-row-that-failed-a-build-cannot-be-mended.md) | Mended |
| [U3: a rewrite tested checks on other columns again](U3-rewrite-tests-unrelated-checks.md) | Mended |
| [U10: creating thousands of tables could take over a minute](U10-creating-tables-stalls.md) | Mended |
| [W61: a catalog that was slow to read shut out logins](W61-slow-catalog-shuts-out-logins.md) | Mended |
| [W64: after any DDL, a node with a slow catalog refused logins](W64-any-ddl-made-nodes-read-the-whole-catalog.md) | **Partly open** |
| [W70: a column that went with a temporary function was dropped unnoticed](W70-column-dropped-with-a-temporary-function.md) | Mended |
| [W80, W81: two differences that generated schema changes found](W80-found-by-generated-schema-changes.md) | Mended |
| [W102: `ADD PRIMARY KEY` reported the duplicates of another index](W102-primary-key-under-a-failed-index.md) | Mended |
| [W104: PostgreSQL refused the dump of a grouped view whose table had changed](W104-grouped-view-is-dumped-over-a-subquery.md) | **Open** |
| [W120 and W121: a session took a new role or sequence for a dropped one with the same OID](W120-session-became-a-new-role.md) | Mended |
| [W305, W306: a bound body or a view read another column after `ALTER TABLE`](W305-W306-columns-moved-under-stored-sql.md) | Mended |
| [W307: a dump with overloads and a bound body did not restore](W307-overload-after-a-bound-body-not-restored.md) | Mended |
| [W309: `LIKE` copied a check on the whole row](W309-like-copied-a-whole-row-check.md) | Mended |
| [W310: `DROP COLUMN … CASCADE` took a view that PostgreSQL keeps](W310-cascade-took-a-view-that-postgresql-keeps.md) | Mended |
| [W311: ordinary migrations were refused because of how stored SQL was spelt](W311-ordinary-migrations-refused-by-spelling.md) | Mended |
| [W312: aliases on a join still shifted if a function was in it](W312-aliases-on-a-join-of-a-function.md) | Mended |
| [W314: a bound body with `DELETE … USING` blocked every change of columns](W314-delete-using-taken-for-a-star.md) | Mended |
| [W315: `DROP COLUMN … CASCADE` still took a view that PostgreSQL keeps](W315-cascade-took-a-view-for-another-star.md) | Mended |
| [W316: an overload broke a stored `regproc`, and two refusals had wrong codes](W316-overload-broke-a-stored-regproc.md) | Mended |
| [W383: after W380, an earlier build's unique index on a `NULLIF` admitted duplicates](W383-stored-nullif-changed-its-meaning.md) | Mended |
| [W461: after W380, an earlier build's index on a function with a `NULLIF` no longer matched its rows](W461-nullif-in-an-indexed-function.md) | Mended |
| [W462: an earlier build's index that reaches a `NULLIF` indirectly no longer matched its rows](W462-an-index-that-reaches-a-nullif-indirectly.md) | Mended |
| [W653: an interval's default was not fitted to its column](W653-an-interval-default-outgrew-its-old-type.md) | Mended |
| [W654: a key that was declared twice was merged by other rules](W654-a-repeated-key-was-merged-otherwise.md) | Mended |
| [X5: the OIDs ran out for good](X5-oids-ran-out.md) | Mended |
| [X6: a dropped role's session could break `pg_dump` for good](X6-dropped-role-broke-dumps.md) | Mended |
| [X7: one `CREATE TABLE AS` kept all others waiting](X7-create-table-as-locks-the-database.md) | Mended |
| [M102: a check's function could alter its table under the write](M102-rule-altered-its-table-under-a-write.md) | Mended |
| [M103: a type changed while a new table was being filled](M103-a-type-changed-under-a-new-table.md) | Mended |
| [M105: a foreign key checked one of its two columns](M105-a-foreign-key-checked-one-column.md) | Mended |
| [M106, S35: `ALTER TYPE` called a sound row malformed](M106-S35-alter-type-called-a-row-malformed.md) | Mended |
| [M111: a `BEFORE` trigger's condition read a generated column](M111-a-before-trigger-read-a-generated-column.md) | Mended |
| [M117: two constraints got one name](M117-two-constraints-got-one-name.md) | Mended |
| [S17: a literal in a default was read in each session's zone](S17-a-default-was-read-in-each-session.md) | Mended |
| [S18: a stored `ROW` moved to other fields](S18-a-stored-row-moved-to-other-fields.md) | Mended |
| [S31: a dump called another overload](S31-a-dump-called-another-overload.md) | Mended |
| [W1300: a default's literal was read anew as its column's next type](W1300-a-literal-was-read-as-the-next-type.md) | Mended |
| [W1301: a `ROW` under `coalesce` still moved to other fields](W1301-a-wrapped-row-moved-to-other-fields.md) | Mended |
| [W1302, W1304, W1305, W1306, W1307, W1308: what five fixes broke](W1302-W1304-W1305-W1306-W1307-W1308-what-five-fixes-broke.md) | Mended |
| [W1303, W1309, W1310: other ways into M105, C111 and M117](W1303-W1309-W1310-three-more-doors.md) | Mended |
| [M101: an insert confirms three rows and keeps one, if its function's `DROP … CASCADE` rewrites a partition](M101-functions-ddl-loses-the-rows-of-its-write.md) | Mended |
| [M104: a `MERGE` succeeds, and a cascade deletes the row that it inserted](M104-cascade-takes-the-row-that-its-statement-wrote.md) | Mended |
| [M108: `ON CONFLICT DO NOTHING` gives `23505` on a unique index that is not valid](M108-do-nothing-fails-on-an-index-being-built.md) | Mended |
| [M110: a field is renamed under an uncommitted index, and the table can then be neither read nor written](M110-field-is-renamed-under-an-index-being-built.md) | Mended |
| [M115: `REINDEX INDEX` and `ALTER COLUMN … TYPE` fail on an index that they do not concern](M115-ddl-fails-on-an-index-that-it-does-not-name.md) | Mended |
| [M116: a deleted row is still returned through an expression index](M116-deleted-row-is-still-found-by-its-index.md) | Mended |
| [S3: a view over a subquery, which is read-only in PostgreSQL, takes writes](S3-read-only-view-takes-writes.md) | Mended |
| [S8: a rewrite leaves a cancelled unique index unbuilt, and duplicates are stored](S8-rewrite-leaves-a-unique-index-unbuilt.md) | Mended |
| [S9: once its table gains a column, a writable view's dump is refused by PostgreSQL, or restores as read-only](S9-dump-of-a-writable-view-does-not-restore.md) | Mended |
| [S14: renaming a table's column makes working views fail with `42501` or `55000`](S14-renamed-column-breaks-views.md) | Mended |
| [S20: `ALTER TYPE … ADD ATTRIBUTE` fails with `23514` under `CHECK (p IS NOT NULL)`](S20-new-field-fails-an-old-check.md) | Mended |
| [S34: a routine that runs beside a migration stores a dropped field's value in the field that took its name](S34-held-row-keeps-a-replaced-field.md) | Mended |
| [W1311: privilege functions answer for the wrong kind](W1311-privilege-functions-answer-for-the-wrong-kind.md) | Mended |
| [W1312: a table function cannot return whole rows](W1312-a-table-function-cannot-return-whole-rows.md) | Mended |
| [W2102: a generated name can be a constraint trigger's](W2102-a-chosen-name-collides-with-a-constraint-trigger.md) | Mended |
| [W2203: a repeated statement stores its first run's `lastval`](W2203-ddl-that-is-run-again-sees-its-first-runs-lastval.md) | Mended |
| [W2501: the upgrade turns a stored row cast round](W2501-upgrade-turns-a-stored-row-cast-round.md) | Mended |
| [W2504: `verify` passes an upgraded view whose dump fails](W2504-verify-passes-an-upgraded-view-whose-dump-fails.md) | **Partly open** |
| [W2800: `ALTER TYPE` retyped only the first of several fields](W2800-only-the-first-field-is-retyped.md) | Mended |
| [W2850: the upgrade outdates indexes on mended functions](W2850-upgrade-outdates-indexes-on-mended-functions.md) | Mended |
| [W2851: a stored body fails after the upgrade](W2851-stored-body-fails-after-the-upgrade.md) | Mended |
| [W3200: a partial index's key ran on rows that its predicate excludes](W3200-a-key-runs-on-rows-that-its-predicate-excludes.md) | Mended |
| [W3201: an index on a function of `taxid` was never searched](W3201-an-index-on-a-tax-id-is-never-searched.md) | Mended |
| [W3203: a view of a natural join needed new rights after a rename](W3203-a-natural-view-needs-new-rights.md) | Mended |
| [W3204: a scalar subquery with a star has no name](W3204-a-subquery-with-a-star-has-no-name.md) | Mended |
| [W3205: a view of whole rows turns read-only](W3205-a-view-of-whole-rows-turns-read-only.md) | Mended |
| [X112: a reader's view that has outgrown the limits stops the table's owner from adding or renaming a column](X112-a-readers-oversized-view-stops-the-owners-ddl.md) | Mended |
| [G2: a deadlock with DETACH PARTITION CONCURRENTLY is never detected](G2-detach-concurrently-deadlock-is-not-detected.md) | Mended |
| [G3: CREATE INDEX, REINDEX and DETACH PARTITION with CONCURRENTLY ignore lock_timeout](G3-concurrent-ddl-ignores-lock-timeout.md) | Mended |
| [M113: a composite type cannot have a field `xmin`, while `CREATE TABLE AS` makes such a column](M113-system-names-are-checked-on-the-wrong-paths.md) | Mended |
| [M114: `'{a,b}'::regclass[]` in a view, a check or a bound body gives `42P01`](M114-regclass-array-cannot-be-stored.md) | Mended |
| [N116: `CREATE INDEX CONCURRENTLY` never ends](N116-a-concurrent-build-never-catches-up.md) | Mended |
| [S22: a unique index or a generated column is refused with `42P17` if it converts to a domain whose check is not immutable](S22-index-on-a-cast-to-a-domain-is-refused.md) | Mended |
| [T101: REINDEX CONCURRENTLY and DROP INDEX CONCURRENTLY stop all payments and reads of the table behind one open report](T101-concurrent-reindex-and-drop-index-stop-all-payments.md) | Mended |
| [T103: CREATE INDEX CONCURRENTLY locks rows, so NOWAIT fails and SKIP LOCKED leaves out jobs that no client holds](T103-concurrent-index-build-locks-rows.md) | Mended |
| [T105: beside one open writer, CREATE INDEX CONCURRENTLY keeps new writers out for half of each second](T105-concurrent-index-build-stops-payments-half-of-the-time.md) | Mended |
| [W1103: ALTER TYPE … ADD VALUE stops all writers of the enum's tables behind one open transaction](W1103-adding-an-enum-label-stops-all-payments.md) | Mended |
| [X113: a table with one `bytea` of 140 MB is dumped without a warning, and its dump does not restore](X113-dump-of-a-large-row-does-not-restore.md) | Mended |
| [Y5: an insert through a view fails on a serial or identity column, unless the role may use the table's schema](Y5-stored-regclass-needs-the-readers-usage.md) | Mended |
| [W4000: defaults share an OID and a dump loses a table](W4000-defaults-share-an-oid-and-a-dump-loses-a-table.md) | Mended |
| [W4001: a column named `system_user` stops every dump](W4001-a-column-named-system-user-stops-every-dump.md) | Mended |
| [W4003: triggers fire in a restore with `--disable-triggers`](W4003-triggers-fire-in-a-restore-with-disable-triggers.md) | Mended |
| [W4004: moving an extension's function breaks the dump](W4004-moving-an-extensions-function-breaks-the-dump.md) | Mended |
| [W4005: PostgreSQL refuses the dump of some views](W4005-postgresql-refuses-the-dump-of-some-views.md) | Mended |
| [W4006: restoring `pg_dumpall` locks the tools out](W4006-restoring-dumpall-locks-the-tools-out.md) | Mended |
| [W4007: a schema that a view names can be dropped](W4007-a-schema-that-a-view-names-can-be-dropped.md) | Mended |
| [W4008: a checked view that reads a materialized one is not restored](W4008-a-checked-view-that-reads-a-materialized-one-is-not-restored.md) | Mended |
| [W4010: a bound body that writes through a trigger is not restored](W4010-a-bound-body-that-writes-through-a-trigger-is-not-restored.md) | Mended |
| [W4012: a clean restore doubles a template's rows](W4012-a-clean-restore-doubles-a-templates-rows.md) | Mended |
| [W4800: an upgrade changes what a view with a starred subquery gives](W4800-an-upgrade-changes-what-a-view-with-a-starred-subquery-gives.md) | Mended |
| [W4801: indexes on a tsquery are not rebuilt](W4801-indexes-on-a-tsquery-are-not-rebuilt.md) | Mended |
| [W5000: a label added during an UPDATE leaves a change that no slot can decode](W5000-a-new-enum-label-breaks-every-slot-for-good.md) | Mended |
| [W5001: an UPDATE cannot read back a label that it wrote out](W5001-an-update-cannot-read-back-a-label-that-it-wrote-out.md) | Mended |
| [W5002: RENAME VALUE never ends beside overlapping transactions](W5002-renaming-a-label-never-ends-beside-overlapping-transactions.md) | Mended |
| [W5003: a waiting detach makes an older writer the victim of a deadlock](W5003-a-waiting-detach-makes-an-older-writer-a-deadlock-victim.md) | Mended |
| [W5400: a new label stops payments behind a staging table](W5400-a-new-label-stops-payments-behind-a-staging-table.md) | Mended |
| [B7: the upgrade from 0.1.0 breaks definitions over `information_schema.routines` and `pg_subscription`](B7-upgrade-breaks-definitions-over-system-views.md) | Mended |
| [W6111: a replica's dump has old rows and a restarted sequence](W6111-a-replicas-dump-has-old-rows-and-a-restarted-sequence.md) | Mended |
| [W6200: a node of 0.2.0 misses the rows of an index that a new writer has rebuilt](W6200-an-old-node-misses-rows-of-a-rebuilt-index.md) | Mended |
| [W6202: the upgrade's step for text search leaves stored queries behind](W6202-the-upgrades-step-leaves-saved-searches-behind.md) | **Partly open** |
| [W6203: `verify` tells the operator to set a generated column again, which nothing can do](W6203-a-generated-column-cannot-be-set-again.md) | Mended |
| [W6400: an old node's dump has a private option](W6400-an-old-nodes-dump-has-a-private-option.md) | Mended |
| [W6401: a comment on a table's row type gets 42809](W6401-a-comment-on-a-tables-row-type-gets-42809.md) | Mended |
| [W6500: a sound unique index closes its table after the upgrade](W6500-a-sound-unique-index-closes-its-table-after-the-upgrade.md) | Mended |
| [W6501: a restart rebuilds an index in another time zone](W6501-a-restart-rebuilds-an-index-in-another-time-zone.md) | Mended |
| [W6502: a `TRUNCATE` elsewhere fails a report on sequences](W6502-a-truncate-elsewhere-fails-a-report-on-sequences.md) | Mended |
| [W6503: a replica's dump has old rows and a sequence that was set back](W6503-a-replicas-dump-has-old-rows-and-a-sequence-set-back.md) | Mended |
| [W6504: two quick failovers put indexes in doubt on a volume that was never upgraded](W6504-two-quick-failovers-doubt-a-volume-that-was-never-upgraded.md) | Mended |
| [W6505: a foreign key deadlocks with the upgrade's rebuild](W6505-a-foreign-key-deadlocks-with-the-upgrades-rebuild.md) | Mended |
| [W6802: a dump renames an old starred subquery](W6802-a-dump-renames-an-old-starred-subquery.md) | Mended |
| [W7200: an index whose rebuild fails admits duplicates](W7200-an-index-whose-rebuild-fails-admits-duplicates.md) | Mended |
| [W7201: the owner's time zone spoils a sound index](W7201-the-owners-time-zone-spoils-a-sound-index.md) | Mended |
| [W7202: a snapshot does not see its own `setval`](W7202-a-snapshot-does-not-see-its-own-setval.md) | Mended |
| [W7203: a volume that went back to 0.2.0 keeps outdated indexes](W7203-a-volume-that-went-back-to-0-2-0-keeps-outdated-indexes.md) | Mended |
| [W8050: the change log could get new blocks before earlier releases were shut out](W8050-new-blocks-before-the-catalogs-version.md) | Mended |
| [W7204: a replica's dump restarts a sequence that no table owns](W7204-a-replicas-dump-restarts-a-sequence-that-no-table-owns.md) | Mended |
| [W8300: a field's new scale leaves indexes stale](W8300-a-fields-new-scale-leaves-indexes-stale.md) | Mended |
| [W8301: a SQL function cuts or pads a row](W8301-a-sql-function-cuts-or-pads-a-row.md) | Mended |
| [W8351: a harmless change of a field was refused](W8351-a-harmless-change-of-a-field-is-refused.md) | Mended |
| [W8352: output parameters refused a field of another type](W8352-outputs-refuse-a-field-of-another-type.md) | Mended |
| [W8353: a type cannot change before its indexed function does](W8353-a-type-cannot-change-before-its-indexed-function.md) | **Open** |

## Volatile calls, and functions that write
| Bug | Status |
|---|---|
| [Q3: a volatile subquery or function was run again for each row that it was joined to](Q3-volatile-subquery-run-again.md) | Mended |
| [W520: an aggregate computed its volatile sort key apart from its argument](W520-an-aggregate-computed-its-volatile-sort-key-apart.md) | Mended |
| [W553: two volatile subqueries that differed in an alias ran once in an aggregate](W553-volatile-subqueries-with-other-aliases-ran-once.md) | Mended |
| [W555: a volatile key of a window or a sort was computed for each use](W555-a-volatile-key-was-computed-for-each-use.md) | Mended |
| [W556: a query that locks rows computes its volatile sort key again](W556-a-locked-query-computes-its-volatile-sort-key-again.md) | Mended |
| [W557: a query that locks rows showed a value from before its wait](W557-a-locked-query-showed-a-value-from-before-its-wait.md) | Mended |
| [W558: a volatile key with a string or a subquery is computed for each use](W558-a-volatile-string-or-subquery-is-computed-for-each-use.md) | Mended |
| [W590: a default was drawn before the rest of its row was made](W590-a-default-was-drawn-before-the-row-was-made.md) | Mended |
| [W592: five volatile calls that PostgreSQL makes otherwise](W592-volatile-calls-that-postgresql-makes-otherwise.md) | Mended |
| [W593: a few of a written row's values are computed in another order](W593-a-few-values-are-computed-in-another-order.md) | Allowed |
| [W640: the fields of `(f()).*` came from several calls of a volatile set-returning function](W640-fields-of-a-volatile-set-came-from-several-calls.md) | Allowed |
| [W650: a batch inside `EXISTS` was picked again for each row](W650-a-batch-in-exists-was-picked-for-each-row.md) | Mended |
| [W656: a volatile subquery inside `EXISTS` runs for each outer row](W656-a-volatile-subquery-in-exists-runs-for-each-row.md) | Mended |
| [W657: a lateral batch was picked again for each written row](W657-a-lateral-batch-was-picked-for-each-written-row.md) | Mended |
| [W658: a lateral batch ran for the wrong rows](W658-a-lateral-batch-ran-for-rows-that-it-does-not-read.md) | Mended |
| [W660: a volatile `EXISTS` with a `HAVING` was joined](W660-a-volatile-exists-with-having-was-joined.md) | Mended |
| [W700: a guard that reads no row came after the call](W700-a-guard-that-reads-no-row-came-after-the-call.md) | Mended |
| [W701: a lateral call came before its guard](W701-a-lateral-call-came-before-its-guard.md) | Mended |
| [W702: a subquery's writing output ran for the wrong rows](W702-a-subquerys-writing-output-ran-for-the-wrong-rows.md) | Mended |
| [W703: a constant did not spare the other operand](W703-a-constant-did-not-spare-the-other-operand.md) | Mended |
| [W704: an aggregate's call ran for each grouping set](W704-an-aggregates-call-ran-for-each-grouping-set.md) | Mended |
| [W705: conditions are not ordered by cost](W705-conditions-are-not-ordered-by-cost.md) | Mended |
| [W706: calls that PostgreSQL repeats or spares](W706-calls-that-postgresql-repeats-or-spares.md) | Allowed |
| [W740: `FOR KEY SHARE` showed a sort key from before its wait](W740-for-key-share-showed-a-sort-key-from-before-its-wait.md) | Mended |
| [W741: a filter on a stable output did not narrow a subquery's locks](W741-a-filter-on-a-stable-output-did-not-narrow-a-lock.md) | Allowed |
| [W2903: `EXISTS` or a volatile call guards no key or call](W2903-exists-or-a-volatile-call-guards-no-key-or-call.md) | Allowed |

## Grouping
| Bug | Status |
|---|---|
| [Q12: a repeated subquery was not recognised](Q12-repeated-subquery-not-recognised.md) | Mended |
| [Q15: a `ROLLUP` over two names for one column repeated its detail rows](Q15-rollup-over-two-names-for-one-column.md) | Mended |
| [W376: grouping sets took a column and its cast for one key](W376-grouping-sets-confused-a-column-with-its-cast.md) | Mended |
| [W384: grouping sets made a column null along with its cast](W384-grouping-sets-nulled-a-dependent-column.md) | Mended |
| [W460: grouping sets still read a column from the key that is its cast](W460-grouping-sets-read-the-wrong-cast.md) | Mended |
| [W463: grouping sets took a `USING` column for its source](W463-grouping-sets-took-a-using-column-for-its-source.md) | Mended |
| [W464: grouping sets took a `USING` column and its spelled-out cast for one key](W464-a-using-column-and-its-cast-were-one-key.md) | Mended |
| [W465: three rare forms of grouping differed from PostgreSQL 15](W465-grouping-by-casts-still-differs.md) | Allowed |
| [W521: four rare forms of grouping and of sorted aggregates differed from PostgreSQL 15](W521-four-rare-forms-of-grouping-and-sorted-aggregates.md) | Mended |
| [W550: grouping sets nulled every use of a constant that was also a key](W550-grouping-sets-nulled-a-constant.md) | Mended |
| [W551: the refusal of W465 hit reports that switch their keys on and off](W551-a-report-with-switched-keys-was-refused.md) | Mended |
| [W552: a repeated statement no longer matched expressions that had literals](W552-a-repeated-statement-lost-its-matches.md) | Mended |
| [W554: a negated test or a correlated subquery was read from a key that PostgreSQL does not read](W554-a-negation-or-a-subquery-was-read-from-its-key.md) | Mended |
| [W641: `DISTINCT ON` kept several rows for a key beside a grouped set](W641-distinct-on-beside-a-grouped-set.md) | Mended |
| [W742: a whole row under `GROUP BY` was taken for its columns](W742-a-whole-row-under-group-by.md) | **Partly open** |
| [W5103: grouping sets merge keys that differ by `COLLATE`](W5103-grouping-sets-merge-keys-that-differ-by-collate.md) | Mended |
| [W6800: a stored rollup with COLLATE stops working](W6800-a-stored-rollup-with-collate-stops-working.md) | Mended |

## Queries, types and values
| Bug | Status |
|---|---|
| [Q6: `'30'` was stored as zero in an `interval day` column](Q6-interval-literal-ignores-its-fields.md) | Mended |
| [Q7: a `NOT MATERIALIZED` query gave wrong rows if a subquery read it too](Q7-not-materialized-read-by-a-subquery.md) | Mended |
| [Q13: a view's column was computed for rows that never needed it](Q13-column-computed-for-rows-that-never-need-it.md) | **Partly open** |
| [Q16: built-in functions came first wherever `pg_catalog` stood in the path](Q16-built-ins-ignored-the-search-path.md) | Mended |
| [Q21: two aggregates of rows with other field names were taken for one](Q21-rows-compared-without-their-fields.md) | Mended |
| [Q22: a condition that stacks arrays lost its rows in a `WITH` query or a `UNION ALL`](Q22-moved-condition-loses-types.md) | Mended |
| [Q23: five rare forms failed with the wrong error](Q23-rare-forms-with-the-wrong-error.md) | Mended |
| [Q25: `E'\v'` was a vertical tab](Q25-vertical-tab-escape.md) | Mended |
| [W100: a literal that depends on the time zone or the clock was read again at each run](W100-literal-read-again-at-each-run.md) | Mended |
| [W105: a function was hidden by one that could not take the call](W105-function-hidden-by-one-that-cannot-take-the-call.md) | Mended |
| [W160: a statement that was sent again could keep the time of its second run](W160-template-kept-the-time-of-a-literal.md) | Mended |
| [W375: `ARRAY[…]` of a subquery's array column built a malformed value](W375-array-of-arrays-from-a-moved-column.md) | Mended |
| [W377: a condition on an `EXCEPT` brought back a row that was cancelled](W377-condition-beneath-except.md) | Mended |
| [W378: `COPY` dropped an escaped carriage return at the end of a line](W378-copy-dropped-an-escaped-carriage-return.md) | Mended |
| [W379: an inner join's `USING` column came from the other side than PostgreSQL's](W379-using-column-from-the-other-side.md) | Mended |
| [W380: `NULLIF` turned a date into a timestamp](W380-nullif-converted-a-date.md) | Mended |
| [W381: a `"char"` beyond ASCII sorted before the letters](W381-char-beyond-ascii-sorted-wrongly.md) | Mended |
| [W382: records whose fields differ in type were taken to be unequal](W382-records-of-unlike-fields.md) | Mended |
| [W651 and W652: `COPY` passed over malformed data](W651-W652-copy-passed-over-malformed-data.md) | Mended |
| [Lengths that could wrap on the way to disk or the wire](narrowing-casts.md) | Mended |
| [`pg_type` named functions that `pg_proc` lacked](pg-proc-lacked-support-functions.md) | Mended |
| [A moment without file descriptors removed every time zone](time-zones-needed-a-file.md) | Mended |
| [S1: a stable function saw the rows of the `COPY` that called it](S1-copy-saw-its-own-rows.md) | Mended |
| [S32: assigning a part skipped the check of the whole](S32-a-second-assignment-skipped-a-domain.md) | Mended |
| [S33: a null in a function's set became a row](S33-a-null-in-a-set-became-a-row.md) | Mended |
| [S37, Z7: two expressions were taken for one](S37-Z7-two-expressions-were-taken-for-one.md) | Mended |
| [S39: a sort key of a domain was computed twice](S39-a-sort-key-of-a-domain-ran-twice.md) | Mended |
| [Z1: a JSON patch erased nested fields](Z1-a-json-patch-erased-nested-fields.md) | Mended |
| [Z6: an `xid8` became a JSON number](Z6-an-xid8-became-a-json-number.md) | Mended |
| [Z13: `make_timestamptz` read `+0100` as 100 hours](Z13-an-offset-was-read-as-hours.md) | Mended |
| [Z14: `has_table_privilege` answered for a schema](Z14-a-privilege-on-another-kind-of-object.md) | Mended |
| [C110: the array of a user's type cannot be found by the name that `pg_type` gives it, so pgx's `LoadType("_currency")` fails](C110-array-types-cannot-be-found-by-name.md) | Mended |
| [C113: a view's columns are described as its tables', so drivers take a nullable one for `NOT NULL`](C113-a-views-columns-are-described-as-its-tables.md) | Mended |
| [N108: Text search differs from PostgreSQL in ways that the manual omits](N108-a-rank-differs-from-postgresqls.md) | Mended |
| [S19: `COPY`'s `ENCODING` stores some valid bytes as other characters than PostgreSQL does](S19-copy-encoding-stores-other-characters.md) | Mended |
| [W1202: `import` on a restored copy claims the original's slot, and its advice then drops it](W1202-import-on-a-clone-drops-the-originals-slot.md) | Mended |
| [W2900: a guard makes a cheap condition come last](W2900-a-guard-makes-a-cheap-condition-come-last.md) | Mended |
| [W2901: a trial hides its condition from indexes](W2901-a-trial-hides-its-condition-from-indexes.md) | Mended |
| [W2902: a write is refused before a harmless condition](W2902-a-write-is-refused-before-a-harmless-condition.md) | Mended |
| [W2904: a key's guard fails ahead of its own guard](W2904-a-keys-guard-fails-ahead-of-its-own-guard.md) | Mended |
| [Y22: an `UPDATE` of an array's element or a `jsonb` key skips rows that the role may update](Y22-update-of-a-subscript-skips-rows.md) | Mended |
| [Z3: a first condition with a function, a setting or a scalar subquery is tested last, so it guards nothing](Z3-guard-with-a-call-or-subquery-is-tested-last.md) | Mended |
| [Z4: an index's search value is computed before the condition that guards it](Z4-index-key-is-computed-before-its-guard.md) | Mended |
| [Z9: `pg_locks` has no row for a transaction's id, so its locks cannot be found by that id](Z9-pg-locks-has-no-row-for-a-transaction.md) | Mended |
| [W3600: an `OR` after a call drops a row in silence](W3600-an-or-after-a-call-drops-a-row-in-silence.md) | Mended |
| [W3601: a writable view does not survive its dump](W3601-a-writable-view-does-not-survive-its-dump.md) | Mended |
| [W3602: a loop that commits before it keeps its last row loses it](W3602-a-loop-that-commits-before-it-keeps-its-last-row-loses-it.md) | Mended |
| [W3603: some outdated indexes are never rebuilt](W3603-some-outdated-indexes-are-never-rebuilt.md) | Mended |
| [W3604: a concurrent detach turns a stored cast round](W3604-a-concurrent-detach-turns-a-stored-cast-round.md) | Mended |
| [S21: `CREATE AGGREGATE` says that a `VARIADIC` step does not exist](S21-variadic-aggregate-finds-no-step.md) | Mended |
| [S36: a domain is refused in three places that take its base type, and one of them fails every write of the table](S36-domain-is-refused-where-its-base-type-works.md) | Mended |
| [S38: text search stores other lexemes than PostgreSQL, so Russian words with "ё" and numbers in Arabic or full-width digits are not found](S38-text-search-stores-other-lexemes.md) | Mended |
| [Z5: a recursive term with `EXCEPT` or `INTERSECT` gets `42P19`](Z5-recursive-term-with-except-is-refused.md) | Mended |
| [Z8: `age(a, b)` is refused in a generated column or an index with `42P17`](Z8-age-of-two-timestamps-is-not-immutable.md) | Mended |
| [W3902: the search path passes over a schema](W3902-the-search-path-passes-over-a-schema.md) | Mended |
| [W4803: a mark after a hyphen hides the next word](W4803-a-mark-after-a-hyphen-hides-the-next-word.md) | Mended |
| [W5200: a bound body gives a starred subquery no name](W5200-a-bound-body-gives-a-starred-subquery-no-name.md) | Mended |
| [W9320: a catalog's key failed behind its guard](W9320-a-catalogs-key-failed-behind-its-guard.md) | Mended |
| [W9321: a catalog was computed anew for each outer name](W9321-a-catalog-was-computed-for-each-outer-name.md) | Mended |
| [W9822: `pgp_sym_encrypt` takes an empty password](W9822-pgp-takes-an-empty-password.md) | Mended |
| [W9823: a record forgets that a `name` has the default collation](W9823-a-record-forgets-a-names-collation.md) | Mended |
| [K213: an insert through a view skipped a domain's default](K213-an-insert-through-a-view-skipped-a-domains-default.md) | Mended |
| [K214: a returned literal followed the caller's settings](K214-a-returned-literal-followed-the-callers-settings.md) | Mended |
| [K215: a prepared statement followed a label's name](K215-a-prepared-statement-followed-a-labels-name.md) | Mended |
| [K216: a replica's sequence was behind its rows](K216-a-replicas-sequence-was-behind-its-rows.md) | Mended |
| [K220: `DateStyle = 'default'` kept the order](K220-datestyle-default-kept-the-order.md) | Mended |
| [K221: a cursor returned an unlocked row](K221-a-cursor-returned-an-unlocked-row.md) | Mended |
| [K254: An empty composite value does not restore from a dump, and some accepted definitions do not restore into PostgreSQL](K254-accepted-definitions-give-dumps-that-fail.md) | **Open** |
| [W11500: a detached partition kept a check in another order](W11500-a-detached-partition-kept-a-check-in-another-order.md) | Mended |
| [W11501: an implied cast dropped a domain's collation](W11501-an-implied-cast-dropped-a-domains-collation.md) | Mended |
| [W11502: a row comparison ignored a subquery's collations](W11502-a-row-comparison-ignored-a-subquerys-collations.md) | Mended |
| [W11503: replacing a view could change a collation](W11503-replacing-a-view-changed-a-collation.md) | Mended |
| [W11504: a cursor over a catalog saw later DDL](W11504-a-cursor-over-a-catalog-saw-later-ddl.md) | Mended |
| [W11505: a column's new collation left another table's index stale](W11505-a-new-collation-left-another-tables-index-stale.md) | Mended |
| [W11602: time zones came from each machine](W11602-time-zones-came-from-each-machine.md) | Mended |
| [W11606: A role cannot log in with a password that has certain Unicode characters](W11606-a-role-cannot-log-in-with-its-own-password.md) | **Open** |
| [W11803: a built-in took the calls of a user's `uuidv7()`](W11803-a-built-in-took-the-calls-of-a-users-uuidv7.md) | Mended |
| [W12102: An upsert on a partial unique index gets `42P10` if its predicate has a bound value, as SQLAlchemy sends it](W12102-an-upsert-with-a-bound-predicate-finds-no-index.md) | **Open** |
| [W12103: `HEADER MATCH` accepted an empty file](W12103-header-match-accepted-an-empty-file.md) | Mended |
| [W13401: an insert took a live row's unique entry away](W13401-an-insert-took-a-live-rows-entry.md) | Mended |
| [W13402: a rebuild during the upgrade misled the nodes of 0.3.0](W13402-a-rebuild-misled-the-last-release.md) | **Partly open** |
| [W13405: the upgrade turned a stored time zone into UTC](W13405-a-stored-zone-became-utc.md) | Mended |
| [W13901: a view of 0.3.0 kept its lost collation, and refused its own text](W13901-an-earlier-view-kept-its-lost-collation.md) | Mended |

## Routines and cursors
| Bug | Status |
|---|---|
| [W8700: an exception block ended the read-only mode of `verify`](W8700-an-exception-block-ended-read-only-mode.md) | Mended |
| [W8750: archivers that took turns left a group without maintenance](W8750-rotating-archivers-left-a-group-unmaintained.md) | Mended |
| [Q2, X12 and the first case of T11: the transactions that a routine begins](Q2-transactions-of-a-routine.md) | Mended |
| [Q10, Q19 and Q20: three faults in how a routine's results are taken](Q10-results-of-routines.md) | Mended |
| [U4: `strict_multi_assignment` ignored `:=`](U4-strict-multi-assignment-ignores-assignments.md) | Mended |
| [W325: in PL/pgSQL, a subscript of `jsonb` lost its type](W325-jsonb-subscript-lost-its-type.md) | Mended |
| [W326: a `CASE` statement took the first of several values, and two other rare forms of PL/pgSQL](W326-case-took-the-first-of-many-values.md) | Mended |
| [W329: valid targets in PL/pgSQL, and a constant as an output, gave a syntax error](W329-two-targets-gave-a-syntax-error.md) | Mended |
| [W591: `FOUND` was stale after an `INTO` that failed](W591-found-was-stale-after-a-failed-into.md) | Mended |
| [W600: a `CALL` ran the rest of its loop's query](W600-a-call-ran-its-loop-ahead.md) | Mended |
| [W601: cursors, and loops over writes, outlived their transaction](W601-cursors-outlived-a-rollback.md) | Mended |
| [W602: a failed `FETCH` closed its cursor](W602-a-failed-fetch-closed-its-cursor.md) | Mended |
| [W603: a cursor made its write at the `OPEN`](W603-a-cursor-wrote-at-its-open.md) | Mended |
| [W604: `RETURN QUERY` lost the rows before a caught error](W604-return-query-lost-rows-before-an-error.md) | Mended |
| [W605: the fields of a returned row were converted by position](W605-returned-fields-were-converted.md) | Mended |
| [W606: `EXECUTE` of `SELECT … INTO` made a table](W606-execute-of-select-into-made-a-table.md) | Mended |
| [W607: a row's field was taken for a parameter](W607-a-field-was-taken-for-a-parameter.md) | Mended |
| [W608: a failed assignment to a field made a row of nulls](W608-a-failed-assignment-made-a-row.md) | Mended |
| [W609: a `RETURN QUERY` whose write failed added no rows](W609-a-failed-write-returns-no-rows.md) | Mended |
| [W610: a cursor over a write could not be left open](W610-a-cursor-over-a-write-could-not-be-left-open.md) | Mended |
| [W611: a loop over a write kept its table in use](W611-a-loop-over-a-write-kept-its-table.md) | Mended |
| [W613: some error codes meant something else in PL/pgSQL](W613-some-error-codes-meant-something-else.md) | Mended |
| [W614: a column in `ON CONFLICT` was never ambiguous](W614-a-conflict-column-was-never-ambiguous.md) | Mended |
| [W615: `INTO` in a set operation had another error code](W615-into-in-a-set-operation-had-another-code.md) | Mended |
| [W617: a bound cursor is not left open](W617-a-bound-cursor-is-not-left-open.md) | **Open** |
| [W618: `RETURN QUERY EXECUTE` dropped its earlier statements' rows](W618-return-query-dropped-earlier-statements-rows.md) | Mended |
| [W619: a cursor that is left open over a write is refused after DDL](W619-an-unstarted-cursor-is-refused-after-ddl.md) | **Open** |
| [W631: three errors of cursors and routines differ from PostgreSQL's](W631-three-errors-of-cursors-and-routines-differ.md) | Mended |
| [W672: an element that was assigned from no row became null by itself](W672-an-element-was-assigned-from-no-row.md) | Mended |
| [W6001: a running routine keeps an enum's old labels](W6001-a-running-routine-keeps-an-enums-old-labels.md) | Mended |
| [W6801: a loop or a handler keeps an enum's old labels](W6801-a-loop-or-a-handler-keeps-an-enums-old-labels.md) | Mended |

## Portals, pipelines and the wire
| Bug | Status |
|---|---|
| [T1 and X4: a refused `BEGIN` left the rest of its transaction to commit by itself](T1-refused-begin-splits-a-transaction.md) | Mended |
| [W71: a refusal left a prepared statement with its old parameter types](W71-refusal-kept-old-parameter-types.md) | Mended |
| [W210: TLS records of 16 kB stalled libpq's non-blocking calls](W210-tls-records-stalled-libpq.md) | Mended |
| [W330: a named portal saw writes that came after its Bind](W330-portal-saw-writes-after-its-bind.md) | Mended |
| [W332: the unnamed portal saw writes that came after its Bind](W332-unnamed-portal-saw-writes-after-its-bind.md) | Mended |
| [W334: a bound write followed the search path to another table](W334-bound-write-followed-the-search-path.md) | Mended |
| [W410: a bound `CREATE TABLE AS` read a table that was made after its Bind](W410-bound-create-table-as-saw-later-ddl.md) | Mended |
| [W411: a bound write outlived its transaction](W411-bound-write-outlived-its-transaction.md) | Mended |
| [W413: a pipeline's bound portals decide what may run after them](W413-a-pipeline-counts-bound-portals.md) | Mended |
| [W414: a session's DDL fails under its open cursor, or fails that cursor](W414-own-ddl-under-an-open-cursor.md) | **Partly open** |
| [W451: an empty query string left the unnamed portal without its snapshot](W451-empty-query-left-the-portal-unstarted.md) | Mended |
| [W563: `DISCARD ALL` runs after another statement of a pipeline](W563-discard-all-in-a-pipeline.md) | Mended |
| [Drivers never prepared a statement again after its result type changed](drivers-did-not-prepare-again.md) | Mended |
| [A cancel ended TLS abruptly, and direct TLS selected no protocol](two-slips-in-tls.md) | Mended |
| [A stream held back its last commit until another came](a-stream-held-back-its-last-commit.md) | Mended |
| [A10: a statement runs on, with its locks, after a client that had pipelined over 64 kB has closed its connection](A10-statement-of-a-closed-pipeline-runs-on.md) | Mended |
| [C102: a client that dies in a batch or a `COPY` keeps its locks for as long as its statement waits](C102-closed-client-keeps-its-locks.md) | Mended |
| [C105: asyncpg cannot pass an array of a domain, and a binary `COPY` with enums in arrays or rows does not load into another database](C105-binary-arrays-and-rows-of-user-types-are-refused.md) | Mended |
| [C107: `idle_in_transaction_session_timeout` ends an asyncpg connection that has only prepared a statement](C107-idle-timeout-ends-a-session-that-only-prepared.md) | Mended |
| [C108: the shipped PgBouncer file turns JDBC away, and the shipped JDBC example retries for ever](C108-shipped-pgbouncer-file-turns-jdbc-away.md) | Mended |
| [C109: JDBC's `CallableStatement` cannot call a function or procedure that has a result](C109-jdbc-cannot-call-a-routine-with-a-result.md) | Mended |
| [C112: `MOVE` on a portal that is bound to `EXECUTE` or `SHOW` gives `XX000`](C112-move-on-a-bound-portal-is-an-internal-error.md) | Mended |
| [W3900: a bound row is read by its type's new fields](W3900-a-bound-row-is-read-by-its-types-new-fields.md) | Mended |
| [W3901: a bound enum keeps its old label](W3901-a-bound-enum-keeps-its-old-label.md) | Mended |
| [W3905: Describe takes the transaction's snapshot](W3905-describe-takes-the-transactions-snapshot.md) | Mended |
| [W4804: a frozen client outlasts those who wait briefly](W4804-a-frozen-client-outlasts-those-who-wait-briefly.md) | Mended |

## Memory, cancels and busy neighbours
| Bug | Status |
|---|---|
| [U5: parsing, planning and built-in functions were outside the budget](U5-compiling-is-not-charged.md) | Mended |
| [U6: the objects of open transactions were outside the budget](U6-uncommitted-objects-are-not-charged.md) | Mended |
| [U7: one sort could fill the disk](U7-one-sort-fills-the-disk.md) | Mended |
| [U15: a result row was charged only after it had been written](U15-result-row-is-charged-too-late.md) | Mended |
| [U16: a cancel waited for one pass over a very large value](U16-cancel-waits-for-one-pass.md) | **Partly open** |
| [W40: many small temporary files could fill the disk](W40-small-temporary-files-fill-the-disk.md) | Mended |
| [W62: a panic on a thread that computed for a statement stopped the node](W62-panic-in-the-background-stops-the-node.md) | Mended |
| [W122: only eight of many long searches could be cancelled](W122-cancel-waited-for-a-crowd-of-searches.md) | Mended |
| [W123: many long parses held up commits](W123-long-parses-held-up-commits.md) | Mended |
| [W180: a commit waited behind a crowd of statements that do not yield](W180-commit-waited-behind-a-crowd.md) | **Partly open** |
| [X1: one statement by any role made the volume unreadable](X1-catalog-object-over-4-gib.md) | Mended |
| [X8 and U8: short requests took gigabytes outside the budget](X8-U8-memory-outside-the-budget.md) | Mended |
| [X9 and U9: statements that nothing stopped](X9-U9-statements-that-cannot-be-stopped.md) | Mended |
| [X15: many computing statements held up commits, and deposed the writer](X15-busy-statements-depose-the-writer.md) | Mended |
| [N143: a stream of DDL held up other sessions on a loaded machine (partly mended)](N143-a-stream-of-ddl-held-up-other-sessions.md) | **Partly open** |
| [A9: while commits are stalled, large writes and index builds ignore `statement_timeout`](A9-large-write-ignores-timeouts-while-storage-stalls.md) | Mended |
| [K101: a join of 62 tables of ten rows does not end in 20 s](K101-join-of-many-small-tables-never-ends.md) | Mended |
| [N119: Memory outside the budgets](N119-a-large-delete-outgrows-the-budgets.md) | **Open** |
| [S11: a GIN search's terms are not charged, so a few searches take six times the memory budget](S11-gin-terms-escape-the-memory-budget.md) | Mended |
| [X102: a plain `EXPLAIN` of a query of 2 kB takes all memory, and ignores its timeout](X102-explain-takes-all-memory-and-ignores-cancels.md) | Mended |
| [X103: one small stored row makes each reader of a `test_decoding` slot take all memory, on every successive writer](X103-decoding-one-small-row-takes-all-memory.md) | Mended |
| [X104: on a year of daily partitions, a look-up of 5,000 keys takes five times the budget and is then refused](X104-a-list-of-keys-is-copied-for-each-partition.md) | Mended |
| [X105: a query of nested subqueries spins beyond the reach of a timeout or `pg_terminate_backend`, and keeps its locks](X105-nested-subqueries-spin-for-ever-and-cannot-be-ended.md) | Mended |
| [X106: planning time doubles with each CTE that reads the one before it twice, and a timeout does not end it](X106-planning-doubles-with-each-cte-of-a-chain.md) | Mended |
| [X107: `CREATE TABLE` copies all of an enum's labels for each column, outside the budget](X107-each-enum-column-copies-all-its-labels.md) | Mended |
| [X108: making tables that use a domain takes time in the square of their number](X108-ddl-slows-with-every-table-that-uses-a-domain.md) | Mended |
| [X109: `id = ANY($1) ORDER BY id` on a partitioned table holds its keys once for each partition, uncharged](X109-ordered-look-up-holds-its-keys-once-for-each-partition.md) | Mended |
| [X110: templates multiply the bound on all definitions, and any `DROP ROLE` then loads them all](X110-templates-multiply-the-bound-on-definitions.md) | Mended |
| [X111: `pg_publication_tables` is built whole, outside the budget and beyond a timeout](X111-pg-publication-tables-is-built-outside-the-budget.md) | Mended |
| [Z10: a low estimate turns `EXISTS` into a set that cannot spill, and the query fails with `53200`](Z10-exists-becomes-a-set-that-cannot-spill.md) | Mended |
| [Z11: a sort that spills for want of memory then fails with `53200` in its merge](Z11-spilled-sort-runs-out-of-memory-in-its-merge.md) | Mended |
| [Z12: groups whose `max` grows after their first row never spill](Z12-groups-whose-max-grows-never-spill.md) | Mended |
| [W9620: old snapshots kept pages outside every budget](W9620-old-snapshots-kept-pages-outside-every-budget.md) | Mended |
| [W9621: an overloaded writer holds several times the memory that it uses](W9621-an-overloaded-writer-holds-several-times-what-it-uses.md) | Open |
| [W9821: a long run of combining marks holds a thread for minutes](W9821-a-run-of-combining-marks-holds-a-thread.md) | Mended |
| [K232: A `jsonpath` query can take three times the memory budget before it fails](K232-a-jsonpath-query-outgrows-the-budget.md) | **Open** |
| [K240: DDL on one partition stops the writers of all](K240-ddl-on-one-partition-stops-the-writers-of-all.md) | **Open** |
| [W11700: An open snapshot keeps whole committed transactions in the writer's memory, outside every budget](W11700-open-snapshots-keep-committed-transactions-outside-the-budget.md) | **Open** |
| [W11703: a queue for one lock stopped the writer](W11703-a-queue-for-one-lock-stopped-the-writer.md) | Mended |
| [W11704: The threads of one burst of statements never end under a light load, and take the writer to gigabytes](W11704-the-threads-of-one-burst-never-retire-and-their-memory-grows.md) | **Open** |
| [W12100: Attaching a partition deadlocks with ordinary writes if the table has a foreign key](W12100-attaching-a-partition-deadlocks-with-payments.md) | **Open** |
| [W12301: A short `jsonpath` with extreme numbers takes gigabytes, ignores a cancel, and can end the node](W12301-a-short-jsonpath-takes-gigabytes-and-cannot-be-cancelled.md) | **Open** |
| [W12302: A small compressed PGP message takes half a gigabyte that no budget counts, and a dozen can end the node](W12302-a-small-pgp-message-takes-half-a-gigabyte-past-the-budget.md) | **Open** |
| [W12303: `aclexplode` of a long array takes gigabytes, ignores a cancel, and can end the node](W12303-aclexplode-takes-gigabytes-and-cannot-be-cancelled.md) | **Open** |
| [W12304: The sort key of one text in a language's order can take ten times the memory budget](W12304-a-sort-key-outgrows-the-budget.md) | **Open** |
| [W12305: `verify` all but never ends on a trigram index over long texts](W12305-verify-takes-quadratic-time-over-a-trigram-index.md) | **Open** |
| [W12307: PGP compression cannot be cancelled](W12307-pgp-compression-cannot-be-cancelled.md) | **Open** |
| [W12308: Reading a stored document of huge numbers ignores timeouts](W12308-reading-a-stored-document-ignores-the-timeout.md) | **Open** |
| [W13111: A client that vanishes during a query keeps its session's advisory lock for a quarter of an hour](W13111-a-leader-that-vanishes-during-a-query-keeps-its-lock-for-a-quarter-hour.md) | **Open** |

## Outcomes of commits
| Bug | Status |
|---|---|
| [A1: listeners heard of a transaction that was then called aborted](A1-notification-of-an-aborted-transaction.md) | Mended |
| [A4: a cancel failed a procedure that had committed all its work](A4-cancel-failed-a-procedure-that-had-committed.md) | Mended |
| [A6: a connection was ended with `40001`, which says to retry on it](A6-switchover-ended-a-connection-with-40001.md) | Mended |
| [A7: a durable `COMMIT` was reported as `57P01`](A7-committed-commit-got-57p01.md) | Mended |
| [C101: a `COMMIT` was ended by a timeout that had been lifted](C101-lifted-timeout-ended-a-commit-with-08007.md) | Mended |
| [C103: a canceled statement's error waited for storage without end](C103-cancel-did-not-end-a-wait-for-storage.md) | Mended |
| [C104: a timeout long after a durable commit gave `08007`](C104-timeout-after-a-durable-commit-gave-08007.md) | Mended |
| [C106: `CREATE DATABASE` in a pipeline reported success and was undone](C106-create-database-in-a-pipeline-was-undone.md) | Mended |
| [G5: a `SERIALIZABLE` transaction ran at `READ COMMITTED` after concurrent DDL](G5-serializable-ran-at-read-committed.md) | Mended |
| [W2000: a routine's rollback took a slot's move back](W2000-a-routines-rollback-took-a-move-back.md) | Mended |
| [W1004: a timeout lets a handled error out](W1004-a-timeout-lets-a-handled-error-out.md) | Mended |
| [W2002: a cancel after a routine's commit can end the connection](W2002-a-cancel-long-after-a-commit-ends-the-connection.md) | Mended |
| [W2003: a timeout that was put off fails the next statement](W2003-a-finished-calls-timeout-strikes-the-next-statement.md) | Mended |

## Imports, subscriptions and slots
| Bug | Status |
|---|---|
| [A2: a switchover failed a call that had consumed a slot's changes](A2-switchover-skipped-a-slots-changes.md) | Mended |
| [A3: a timeout failed a call that had consumed a slot's changes](A3-timeout-skipped-a-slots-changes.md) | Mended |
| [L1: after a failover of its source, a subscription skipped commits](L1-source-failover-skipped-commits.md) | Mended |
| [L2: `import --finish` succeeded without a table's rows](L2-finish-lost-an-unsubscribed-table.md) | Mended |
| [L3: a second `--way-back` dropped the first one's slot](L3-second-way-back-dropped-the-first.md) | Mended |
| [L4: a partitioned table in two publications was copied twice](L4-partitions-copied-twice.md) | Mended |
| [L6: a first copy stored null for a published generated column](L6-copy-left-out-generated-columns.md) | Mended |
| [L7: a slot that moved during a first copy left a gap](L7-slot-moved-during-a-copy.md) | Mended |
| [L16: `CREATE TABLE AS` was run twice, and a slot's changes vanished](L16-create-table-as-dropped-a-slots-changes.md) | Mended |
| [L19: the source's `transaction_timeout` kept a first copy from ever ending](L19-sources-timeout-ended-every-copy.md) | Mended |
| [W1201: a stream sent an enum's old label](W1201-a-stream-sent-an-old-label.md) | Mended |
| [W1700: `import` shut out a database's users, or let others in](W1700-import-shut-out-a-databases-users.md) | Mended |
| [W1702: `import --finish` passed a table that had other partitions](W1702-finish-passed-other-partitions.md) | Mended |
| [W1703: the case of a setting's name made two roles differ](W1703-a-settings-case-made-roles-differ.md) | Mended |
| [L5: a consumer with a backlog gets again the transactions that it had confirmed](L5-consumer-gets-again-what-it-had-confirmed.md) | Mended |
| [L8: an increment is streamed into the table that has since taken its table's name](L8-increment-is-streamed-to-the-table-that-took-the-name.md) | Mended |
| [L9: a table with `FORCE ROW LEVEL SECURITY` passes `--check` and can never be copied](L9-import-cannot-copy-a-table-with-forced-row-security.md) | Mended |
| [L10: rows that are older than a `NOT VALID` check pass `--check` and can never be copied](L10-import-cannot-copy-rows-older-than-a-not-valid-check.md) | Mended |
| [L11: a subscription ignores the database's settings, so it stores wrong defaults and refuses good rows](L11-subscription-ignores-the-databases-settings.md) | Mended |
| [L12: a `TRUNCATE` that includes a partitioned table with a foreign key stops an import for good](L12-truncate-with-a-partitioned-child-stops-an-import.md) | Mended |
| [L13: after `--finish` a materialized view has other rows than the source's, and nothing says so](L13-finish-gives-materialized-views-other-rows.md) | Mended |
| [L14: a hangup during `--finish` leaves the source closed, and `--abort` does not open it](L14-hangup-during-finish-leaves-the-source-closed.md) | Mended |
| [L15: there is no way back to a source that is not UTF8, which shows only after the move](L15-no-way-back-to-a-source-that-is-not-utf8.md) | Mended |
| [L17: with `disable_on_error`, a subscription stops before the good transactions that precede the bad one](L17-disable-on-error-drops-earlier-transactions.md) | Mended |
| [L18: a first copy brings transactions from past `stop_lsn`](L18-first-copy-ignores-stop-lsn.md) | Mended |
| [L20: a slow consumer that reads and confirms all the time is cut off after a minute, and its slot does not move](L20-slow-consumer-is-cut-off-and-its-slot-never-moves.md) | Mended |
| [L21: the way back stops at the first update of a keyless table with a `json` column](L21-way-back-stops-at-a-keyless-table-with-json.md) | Mended |
| [L22: following "Run any on Ledgerline first" for a dropped column stops the import](L22-dropping-a-column-on-ledgerline-first-stops-an-import.md) | Mended |
| [N106: Slots survive a site that is put back](N106-slots-survive-a-site-that-is-put-back.md) | **Partly open** |
| [N118: A PostgreSQL subscriber is stuck for good if the writer fails as a first copy ends](N118-a-lost-reply-stops-a-subscriber-for-good.md) | Mended |
| [N130: Writes to the source after `import --finish` are lost unseen](N130-a-write-to-the-source-is-lost-after-the-move.md) | Mended |
| [N131: The way back does not carry sequences or transaction ids](N131-the-way-back-leaves-sequences-behind.md) | Mended |
| [N132: A slot is lost at as little as 64 MB](N132-a-slot-is-lost-while-disks-have-room.md) | A stated limit |
| [W1701: a password that is given as `import` asks bars the second database](W1701-a-given-password-bars-the-second-database.md) | Mended |
| [W1704: a column named `system_user` stops an import from PostgreSQL 15](W1704-a-column-named-system-user-stops-an-import.md) | Mended |
| [W2001: a rollback takes back a suspended portal's move](W2001-a-rollback-moves-a-slot-back.md) | Mended |
| [W2200: a portal that fails has moved its slot](W2200-a-failed-portal-has-moved-its-slot.md) | Mended |
| [W2201: a procedure's first commit consumes its whole batch](W2201-a-routines-first-commit-consumes-all-its-loops-changes.md) | Mended |
| [W2204: `ROLLBACK TO` forgets a surviving portal's move](W2204-rollback-to-a-savepoint-forgets-a-portals-move.md) | Mended |
| [W2502: an old snapshot streams an enum's old label](W2502-old-snapshot-streams-an-enums-old-label.md) | Mended |
| [W2503: `import` takes the schema of another server](W2503-import-takes-the-schema-of-another-server.md) | Mended |
| [W2700: a `TRUNCATE` during the comparison fails `import --finish`](W2700-a-truncate-during-the-comparison-fails-the-finish.md) | Mended |
| [W3302: a loop that commits a slot's changes in batches loses the last batch](W3302-a-loop-that-commits-in-batches-loses-the-last.md) | Mended |
| [W3400: the way back rewinds a restarted sequence](W3400-the-way-back-rewinds-a-restarted-sequence.md) | Mended |
| [W3401: the way back uses a sequence up](W3401-the-way-back-uses-a-sequence-up.md) | Mended |
| [W3402: `--finish` misses changed types, views' options and second rules](W3402-finish-misses-types-options-and-second-rules.md) | Mended |
| [W3404: a read-only database with a materialized view cannot finish](W3404-a-read-only-database-with-a-view-cannot-finish.md) | Mended |
| [W3405: a materialized view's array of a domain's nulls stops `--finish`](W3405-a-views-array-of-domain-nulls-stops-finish.md) | Mended |
| [W3500: An epoch's first change is not in the history](W3500-an-epochs-first-change-is-not-in-the-history.md) | Mended |
| [X101: a slot's bound leaves out most of what the slot holds, so an idle slot fills the disks and every write is refused](X101-slot-holds-far-more-than-its-bound.md) | Mended |
| [Y17: import can never copy a table that its own owner may not `COPY` into](Y17-import-cannot-copy-a-table-with-forced-row-security.md) | Mended |
| [W3700: a null in a column that draws from a sequence stops `--way-back`](W3700-a-null-in-a-drawn-column-stops-the-way-back.md) | Mended |
| [W3701: the way back ignores new rows whose keys older rows had](W3701-the-way-back-ignores-new-rows-with-a-strays-key.md) | Mended |
| [D106: a switchover ends `SubscriptionFailing` for a subscription that is still stopped](D106-a-switchover-ends-the-alert-for-a-stopped-subscription.md) | Mended |
| [W3800: A slot's consumer stays on a former writer](W3800-a-slots-consumer-stays-on-a-former-writer.md) | Mended |
| [W4802: the way back ignores a refilled partitioned table](W4802-the-way-back-ignores-a-refilled-partitioned-table.md) | Mended |
| [W6100: `--finish` misses a migration during the schema's copy](W6100-finish-misses-a-migration-during-the-schemas-copy.md) | Mended |
| [W6101: `--finish` misses a change that follows a shared one](W6101-finish-misses-a-change-that-follows-a-shared-one.md) | Mended |
| [W6102: an import from `C.UTF-8` changes the case of letters](W6102-import-from-c-utf8-changes-the-case-of-letters.md) | Mended |
| [W6103: `import` leaves the server's settings behind](W6103-import-leaves-the-servers-settings-behind.md) | Mended |
| [W6104: `--finish` misses an aggregate, a view's default and a domain's type](W6104-finish-misses-an-aggregate-a-views-default-and-a-domains-type.md) | Mended |
| [W6105: the way back skips sequences after the source has crashed](W6105-the-way-back-skips-sequences-after-the-source-crashed.md) | Mended |
| [W6106: the way back skips a sequence that `TRUNCATE` restarted](W6106-the-way-back-skips-a-sequence-that-truncate-restarted.md) | Mended |
| [W6107: the way back skips the sequence of a newer table](W6107-the-way-back-skips-the-sequence-of-a-newer-table.md) | Mended |
| [W6108: `--finish` misses a superuser's default `REVOKE`](W6108-finish-misses-a-superusers-default-revoke.md) | Mended |
| [W6109: a replication connection writes to the source after the move](W6109-a-replication-connection-writes-to-the-source-after-the-move.md) | Mended |
| [W6110: the way back drops the rows of a newer partition](W6110-the-way-back-drops-the-rows-of-a-newer-partition.md) | Mended |
| [W6201: a copy of 0.2.0's disks, on which the upgrade is rehearsed, consumes the original's slot](W6201-an-upgraded-copy-consumes-the-originals-slot.md) | Mended |
| [W6600: the way back overrides an operator's `setval`](W6600-the-way-back-overrides-an-operators-setval.md) | Mended |
| [W6601: the way back skips the sequence of a newer column](W6601-the-way-back-skips-the-sequence-of-a-newer-column.md) | Mended |
| [W6602: an unused line of the source's settings stops an import](W6602-an-unused-line-of-the-sources-settings-stops-an-import.md) | Mended |
| [W6603: an import changes the time zone of a database in use](W6603-an-import-changes-the-time-zone-of-a-database-in-use.md) | Mended |
| [W6604: a table's dump from the closed source does not restore](W6604-a-tables-dump-from-the-closed-source-does-not-restore.md) | **Open** |
| [W6605: `--finish` cannot be repeated on a source with many tables](W6605-finish-cannot-be-repeated-on-a-source-with-many-tables.md) | Mended |
| [W6606: `--finish` deadlocks with superusers' clients](W6606-finish-deadlocks-with-superusers-clients.md) | Mended |
| [W6607: an interrupted `--finish` leaves the source's tables locked](W6607-an-interrupted-finish-leaves-the-sources-tables-locked.md) | Mended |
| [W6900: the way back cannot open a source with many tables](W6900-the-way-back-cannot-open-a-source-with-many-tables.md) | Mended |
| [W7300: overlapping transactions starve `--finish`](W7300-overlapping-transactions-starve-finish.md) | Mended |
| [W7301: a refused client's `nextval` passes for a setting](W7301-a-refused-clients-nextval-passes-for-a-setting.md) | Mended |
| [W7302: a column's grant annuls an operator's `setval`](W7302-a-columns-grant-annuls-an-operators-setval.md) | Mended |
| [W7303: an aborted import leaves its triggers](W7303-an-aborted-import-leaves-its-triggers.md) | Mended |
| [W9820: a grant of `CONNECT` opens a source that has moved](W9820-a-grant-of-connect-opens-a-moved-source.md) | Mended |
| [K207: A source that was moved through a login that is no superuser still takes writes to new tables, and to all after `GRANT CONNECT` if it was read-only before](K207-a-moved-source-still-takes-writes.md) | **Partly open** |
| [K208: A return left both sides open, or unequal](K208-a-return-left-both-sides-open-or-unequal.md) | Mended |
| [K217: `import` stores settings from the source's files that the source was not using](K217-import-stores-settings-that-the-source-did-not-use.md) | Mended |
| [W11603: Import's `pg_dump` went without the TLS that import demands](W11603-pg_dump-went-without-tls.md) | Mended |
| [W11604: `import … sslmode=verify-full` fails if the source's certificate is from a public authority](W11604-the-manuals-import-fails-with-a-public-authority.md) | Mended |
| [W11605: A source with a certificate of X.509 version 1, as PostgreSQL's manual makes it, cannot be reached](W11605-a-source-with-postgresqls-documented-certificate-cannot-be-reached.md) | **Partly open** |
| [W11801: A revocation skipped a certificate after a byte order mark](W11801-a-revocation-skipped-a-certificate.md) | Mended |
| [W11900: An overtaken `--finish` set the sequences back](W11900-an-overtaken-finish-set-the-sequences-back.md) | Mended |
| [W11901: `import` drops the source's `lc_numeric`, `lc_monetary` and `lc_time` in silence](W11901-import-drops-the-sources-lc-numeric.md) | Mended |
| [W11902: `import --finish` passes a column whose collation was changed on the source alone](W11902-finish-passes-a-collation-changed-on-the-source.md) | Mended |
| [W11903: After an import from the locale `C`, text search misses stored vectors of text beyond ASCII](W11903-searches-miss-imported-rows-of-a-c-source.md) | Mended |
| [W11904: `import` takes the provider `builtin`'s `C.UTF-8` for glibc's, whose classes of letters differ](W11904-import-takes-the-builtin-c-utf8-for-glibcs.md) | Mended |
| [W11905: `--return` granted a revoked `CONNECT` again](W11905-a-return-granted-a-revoked-connect.md) | Mended |
| [W11906: If a managed login has `CONNECT` with the grant option, `import --finish` shuts nobody out](W11906-a-login-with-the-grant-option-revokes-nothing.md) | Mended |
| [W11907: The dump of a database that `import --return` has closed does not restore](W11907-the-dump-of-a-returned-database-does-not-restore.md) | Mended |
| [W11908: The logins of two managed sources became one role](W11908-two-sources-logins-became-one-role.md) | Mended |
| [W11909: Read-only spelled `true` opened a source that had moved](W11909-read-only-spelled-true-opened-a-moved-source.md) | Mended |
| [W11910: `import --finish` passes a rule that only the source has](W11910-finish-passes-a-rule-that-only-the-source-has.md) | Mended |
| [W11911: Once the schema `ledgerline_closed` is dropped, `import --return` does not grant `CONNECT` again](W11911-return-leaves-the-clients-shut-out-once-the-guard-is-dropped.md) | Mended |
| [W11912: `--way-back` makes updates fail on tables without a key that Ledgerline already had](W11912-the-way-back-stops-updates-of-ledgerlines-own-tables.md) | Mended |
| [W11913: An import that could not tidy up echoed the way back](W11913-an-untidied-import-echoed-the-way-back.md) | Mended |
| [W13106: A crash of the source took the move's last commit back](W13106-a-crash-of-the-source-took-the-move-back.md) | Mended |
| [W13107: `import` moves a source in `LATIN1` or `SQL_ASCII` without a word, though `md5` and `length` then answer otherwise](W13107-import-changes-the-encoding-in-silence.md) | Mended |
| [W13108: `import` leaves the source's publications behind in silence](W13108-import-leaves-the-sources-publications-behind-in-silence.md) | Mended |
| [W13112: `import --return` hangs with both sides closed if the writer freezes](W13112-a-return-hangs-with-both-sides-closed-if-the-writer-freezes.md) | Mended |
| [W13113: A database that `import --return` has closed refuses some changes of roles and databases](W13113-a-database-that-has-returned-refuses-changes-of-roles-and-databases.md) | Mended |
| [W13114: After a second import of a moved source, `--return` left both sides closed](W13114-a-second-import-spoiled-the-return.md) | Mended |
| [W13115: Tables from PostgreSQL 18 can refuse writes after an import: a partition loses its parent's identity, and `NOT NULL … NOT VALID` on a row type gets stricter](W13115-imported-tables-of-postgresql-18-refuse-writes-that-it-took.md) | Mended |
| [W13400: A login with a hidden password passed for another server's login with none](W13400-a-hidden-password-passed-for-none.md) | Mended |
| [W13403: `--accept-loss` closed a database of the same name in another cluster](W13403-accept-loss-closed-a-namesake.md) | Mended |
| [W13404: `--accept-loss` hung if Ledgerline took logins but could not commit](W13404-accept-loss-hung-on-a-writer-that-cannot-commit.md) | Mended |
| [W13902: `--accept-loss` still hung after a move with a way back](W13902-accept-loss-hung-on-a-slot.md) | Mended |

## Backups
| Bug | Status |
|---|---|
| [B1: a listing never ended if its last page had an empty token](B1-listing-never-ends.md) | Mended |
| [B2: a copy of the disks vetoed the original's failover](B2-copy-vetoes-the-originals-failover.md) | Mended |
| [B3: a folder that was mounted late got two histories in one timeline](B3-late-mount-mixes-two-histories.md) | Mended |
| [B4: after a late mount nothing could be restored, while `status` was healthy](B4-late-mount-leaves-no-backup.md) | Mended |
| [B5: an S3 listing that was cut short passed for whole](B5-cut-listing-passes-for-whole.md) | Mended |
| [B6: a copy of the disks wrote into the original's timeline](B6-copy-writes-into-the-originals-backup.md) | Mended |
| [B8: `--verify` passed without the oldest object](B8-verify-passes-without-the-oldest-object.md) | Mended |
| [B9: a folder's listing left out files whose `stat` failed](B9-listing-drops-files-whose-stat-fails.md) | Mended |
| [B11: a pack that was away for a second was given up for good](B11-brief-404-gives-a-pack-up.md) | Mended |
| [B13: one machine without its mount lifted the archive's veto](B13-one-machine-without-its-mount-lifts-the-veto.md) | Mended |
| [J1: any failed write ended every long snapshot](J1-refused-write-ends-snapshots.md) | Mended |
| [J3: one refused write left a gap in the backup](J3-refused-write-leaves-a-gap.md) | Mended |
| [N125: the archive's veto gave up in silence](N125-the-veto-gives-up-in-silence.md) | Mended |
| [W1500: verify passed without a volume's first base](W1500-verify-passes-without-the-first-base.md) | Mended |
| [B10: on a link of 6 Mbit/s a base never lands, so the volume never has a backup](B10-base-never-lands-on-a-slow-link.md) | Mended |
| [B12: a copy of the disks consumes the original's subscription, which then stops for good](B12-copy-of-disks-takes-the-originals-subscription.md) | **Partly open** |
| [N127: A start deletes backup history](N127-a-start-deletes-backup-history.md) | Mended |
| [N128: Damage to a base backup goes unseen](N128-damaged-base-goes-unseen.md) | Mended |
| [N133: An outage of the object store leaves a permanent gap](N133-an-outage-of-the-archive-leaves-a-gap.md) | A stated limit |
| [N134: A restore can expire under itself](N134-a-restore-expires-under-itself.md) | Mended |
| [W1205: a restore that is run again records the volume on the reports of disks that are gone](W1205-a-restore-trusts-the-reports-of-emptied-disks.md) | Mended |
| [W1207: a restored superuser's new password has the old one's expiry](W1207-a-restored-superusers-new-password-has-expired.md) | Mended |
| [W1208: a read-only restore shows slots as `reserved`, and the original's temporary tables](W1208-a-read-only-restore-shows-live-slots-and-temporary-tables.md) | Mended |
| [W1209: a restored volume has fewer groups than the original](W1209-a-restored-volume-has-fewer-groups.md) | Mended |
| [W1501: a copy of a running site stops the original's backup](W1501-copy-of-a-running-site-stops-its-backup.md) | Mended |
| [W1502: a new authority and a later move split the backup](W1502-new-authority-and-a-later-move-split-the-backup.md) | Mended |
| [W1503: an old `overrule-archive` lifts the veto again](W1503-an-old-overrule-lifts-the-veto-again.md) | Mended |
| [W2500: an upgraded cluster archives into a bare mount point](W2500-upgraded-cluster-archives-into-a-bare-mount-point.md) | Mended |
| [W2506: an archive that is put back leaves no backup, and no warning](W2506-archive-that-is-put-back-leaves-no-backup-and-no-warning.md) | Mended |
| [W2507: `backups --verify` passes without the base after a gap](W2507-verify-passes-without-the-base-after-a-gap.md) | Mended |
| [W2508: `restore` says to start afresh on a cluster with commits](W2508-restore-says-to-start-afresh-on-a-cluster-with-commits.md) | Mended |
| [W2509: leftovers in a mount point lift the archive's veto](W2509-leftovers-in-a-mount-point-lift-the-veto.md) | Mended |
| [W3000: a new authority and a later etcd member stop a subscription](W3000-a-new-authority-and-a-later-etcd-member-stop-a-subscription.md) | Mended |
| [W3001: a base that the store will not give goes unseen](W3001-a-base-that-the-store-will-not-give-goes-unseen.md) | Mended |
| [W3002: a restore by root stops the archive's collection](W3002-a-restore-by-root-stops-the-archives-collection.md) | Mended |
| [W3003: `up` leaves an archived cluster degraded](W3003-up-leaves-an-archived-cluster-degraded.md) | Mended |
| [W3004: an outage of the archive ends a small snapshot](W3004-an-outage-of-the-archive-ends-a-small-snapshot.md) | Mended |
| [W3702: a late mount at an upgrade disowns the real archive](W3702-a-late-mount-at-an-upgrade-disowns-the-archive.md) | Mended |
| [W3703: `up` returns before the archive's first round](W3703-up-returns-before-the-archives-first-round.md) | Mended |
| [W3802: The archive's veto does not ask nodes that start late](W3802-the-veto-does-not-ask-nodes-that-start-late.md) | Mended |
| [W4011: replacing a lost archive stops the rolling restart](W4011-replacing-a-lost-archive-stops-the-rolling-restart.md) | Mended |
| [W4900: a reboot after a late mount keeps the volume closed](W4900-a-reboot-after-a-late-mount-keeps-the-volume-closed.md) | Mended |
| [W5300: leftovers from before an upgrade lift the veto](W5300-leftovers-from-before-an-upgrade-lift-the-veto.md) | Mended |
| [W5301: leftovers from before an upgrade are archived to](W5301-leftovers-from-before-an-upgrade-are-archived-to.md) | Mended |
| [W5500: without a record, a mount cannot be told from its mount point](W5500-a-mount-cannot-be-told-from-its-mount-point.md) | Mended |
| [W5900: a node that archives outgrows its memory](W5900-an-archiving-node-outgrows-its-memory.md) | **Partly open** |
| [W6300: an older copy of the archive is refused for good](W6300-an-older-copy-of-the-archive-is-refused-for-good.md) | Mended |
| [W6301: a crash before the first record disowns the archive](W6301-a-crash-before-the-first-record-disowns-the-archive.md) | Mended |
| [W6302: a crash as the archive takes over keeps the mount point in use](W6302-a-crash-as-the-archive-takes-over-keeps-the-mount-point.md) | Mended |
| [W7101: the wait passes before the writer tries the new archive](W7101-the-wait-passes-before-the-writer-tries-the-new-archive.md) | **Open** |
| [W8450: an upgraded cluster waits for its own archive](W8450-an-upgraded-cluster-waits-for-its-own-archive.md) | Mended |
| [W8451: `init-archive` initializes another cluster](W8451-init-archive-initializes-another-cluster.md) | Mended |
| [W9270: a claim that has lapsed never stops the source again](W9270-a-lapsed-claim-never-stops-the-source.md) | Mended |
| [W9271: a standby of a standby is promoted beside the writer](W9271-a-standby-of-a-standby-is-promoted.md) | Mended |
| [W9272: a gateway reads from a region that has stopped](W9272-a-gateway-reads-from-a-stopped-region.md) | Mended |
| [W9273: `promote` waits 15 s for a leader that hangs](W9273-promote-waits-for-a-leader-that-hangs.md) | Mended |
| [W9274: a standby's replica briefly checks the source's password](W9274-a-standbys-replica-briefly-checks-the-sources-password.md) | Mended |
| [W9770: an earlier release restores a clone without its inherited pages](W9770-an-earlier-release-restores-half-a-clone.md) | Mended |
| [W9771: two snapshots that came too late vouch for each other](W9771-late-snapshots-vouch-for-each-other.md) | Mended |
| [W9772: a cold clone takes few commits](W9772-a-cold-clone-is-slow.md) | Partly open |
| [K204: a clone or a restore took a stale archive for the present](K204-a-clone-took-a-stale-archive-for-the-present.md) | Mended |
| [K205: a restore skipped manifests that were listed and could not be examined](K205-a-listing-skipped-files-that-it-could-not-examine.md) | Mended |
| [K210: damage to an old snapshot's objects went unseen for ever](K210-damage-to-an-old-snapshot-went-unseen.md) | **Partly open** |
| [K234: A clone's writer stops if an object of its parent is lost](K234-a-lost-object-of-its-parent-stops-a-clones-writer.md) | **Open** |
| [K236: After most storage machines reboot, a sound volume stays closed while its archive cannot be reached](K236-a-rebooted-volume-waits-for-its-archive.md) | **Open** |
| [K284: a cluster that was created before its share was mounted backed up to the bare mount point](K284-backups-went-to-a-bare-mount-point.md) | **Partly open** |
| [W11300: bulk inserts left a clone's map of free pages without an image](W11300-a-clones-map-of-free-pages-lacked-its-image.md) | Mended |
| [W11301: a clone gave up on an idle parent after a second](W11301-a-clone-gave-up-on-an-idle-parent-after-a-second.md) | Mended |
| [W11302: a read-only restore that was run again served a dropped snapshot](W11302-a-reopened-restore-served-a-dropped-snapshot.md) | Mended |
| [W11303: `snapshot drop` for one cluster dropped another's snapshot](W11303-snapshot-drop-reached-another-clusters-volume.md) | Mended |
| [W11304: a parent on release 0.2.0 deleted what its snapshots and clones needed](W11304-release-0.2.0-expired-its-snapshots.md) | Mended |
| [W11305: a cluster that restarted often never merged its archive, and then lost its history](W11305-a-cluster-that-restarts-often-never-merged-its-archive.md) | Mended |
| [W11306: a clone stayed degraded after its parent's archive had returned](W11306-a-clone-stayed-degraded.md) | Mended |
| [W11307: a hold did not keep the moment of a snapshot that had passed the retention](W11307-a-hold-did-not-keep-an-old-snapshots-moment.md) | Mended |
| [W11600: a snapshot lacked commits if the operator's clock was behind](W11600-a-snapshot-trusted-the-operators-clock.md) | Mended |
| [W11601: a stopping writer did not wait for the archive after its clock had stepped back](W11601-a-stopping-writer-trusted-its-clock.md) | Mended |
| [W11609: `AWS_ENDPOINT_URL_S3` overrode the endpoint in the archive's URL](W11609-a-variable-overrode-the-urls-endpoint.md) | Mended |
| [W11805: After an upgrade from 0.2.0 and a power cut, that release can no longer restore an earlier moment](W11805-after-an-upgrade-from-0-2-0-and-a.md) | **Open** |
| [W13203: a snapshot whose record was lost vanished in silence](W13203-a-snapshot-that-lost-its-record-vanished.md) | Mended |
| [W13204: stopping the database nodes together left commits out of the backup](W13204-stopping-all-database-nodes-left-commits-out.md) | Mended |
| [W13800: a snapshot's name was given twice after its record had been lost](W13800-a-snapshots-name-was-given-twice.md) | Mended |
| [W13802: a ruined clone took no commit after a rolling upgrade](W13802-a-ruined-clone-hung-after-a-rolling-upgrade.md) | Mended |

## Partitions
| Bug | Status |
|---|---|
| [I1: a write through the parent corrupted a partition's index on its whole row](I1-whole-row-index-corrupted-through-the-parent.md) | Mended |
| [I2: `LOCK TABLE` missed a partition that was added while it waited](I2-lock-missed-a-new-partition.md) | Mended |
| [I3: a partition's row was cast to its parent's type by position](I3-partition-row-cast-by-position.md) | Mended |
| [I4: a subscription wrote to a template while it was copied](I4-template-torn-by-a-subscription.md) | Mended |
| [I6: a partition's row was not accepted as its parent's type](I6-partition-row-not-its-parents-type.md) | Mended |
| [I7: a load into a new partition read its own rows through the parent](I7-load-into-a-partition-read-its-own-rows.md) | Mended |
| [I9: a replaced trigger stayed disabled in the partitions](I9-replaced-trigger-stayed-off.md) | Mended |
| [I12: `tableoid` in a trigger or a check was said not to exist](I12-tableoid-in-a-trigger.md) | Mended |
| [I13: `LOCK TABLE` ignored `ONLY`, and stopped readers of other partitions](I13-lock-ignored-only.md) | Mended |
| [I15: a partition's DDL missed the foreign keys to its ancestors](I15-foreign-key-missed-by-a-partition.md) | Mended |
| [I16: renaming a field broke a partition key](I16-a-renamed-field-broke-a-partition-key.md) | Mended |
| [I17: a trigger's condition saw swapped columns through the parent](I17-trigger-condition-saw-swapped-columns.md) | Mended |
| [M107: a partition without a replica identity stopped updates of the others](M107-keyless-partition-stopped-the-others.md) | Mended |
| [W1100: a row that moved out of a referenced partition left an orphan](W1100-a-moved-parent-left-an-orphan.md) | Mended |
| [W1400: a cast that 0.2.0 had stored stopped binding](W1400-a-stored-cast-stopped-binding.md) | Mended |
| [W1401: a parent's plain default took the rights of a partition's owner](W1401-a-plain-default-took-an-owners-rights.md) | Mended |
| [W1402: a foreign key's action ran a tenant's code as another table's owner](W1402-a-keys-action-lent-its-owners-rights.md) | Mended |
| [W1403: three forms of DDL got a tenant's function run as a superuser](W1403-three-forms-of-ddl-lent-their-rights.md) | Mended |
| [W2100: a query's record was reordered by name](W2100-a-querys-record-was-reordered.md) | Mended |
| [I10: retyping both ends of a partitioned table's key to itself fails with a false 23503 or 42804](I10-retyping-a-self-referring-partitioned-table-fails.md) | Mended |
| [W1102: after an enum gains a label, an older snapshot gets XX001 on sound data](W1102-old-snapshot-gets-data-corrupted-after-an-enum-gains-a-label.md) | Mended |
| [W1105: a nested partition that was detached concurrently accepts rows beyond its ancestors' bounds](W1105-detached-nested-partition-accepts-rows-beyond-its-ancestors-bounds.md) | Mended |
| [W1406: a partition key that casts to a domain takes no rows](W1406-partition-key-cast-to-a-domain-takes-no-rows.md) | Mended |
| [W2202: a view's row in a record is reordered by name](W2202-a-views-row-in-a-record-is-reordered-by-name.md) | Mended |
| [I5: pg_restore -j of a partitioned table deadlocks, and leaves indexes out](I5-parallel-pg-restore-of-partitions-deadlocks.md) | Mended |
| [I8: a dump does not restore a trigger that is disabled on one partition, so it fires again](I8-dump-loses-a-partitions-disabled-trigger.md) | Mended |
| [I11: a primary key made from an attached index does not restore, and a foreign key is lost with it](I11-primary-key-from-an-attached-index-does-not-restore.md) | Mended |
| [I18: a lone TRUNCATE of a partition makes an ordinary transaction fail with 40P01](I18-truncate-of-a-partition-deadlocks-an-ordinary-transaction.md) | Mended |
| [W1106: a partitioned table takes fillfactor, and PostgreSQL then refuses its dump](W1106-dump-of-a-partitioned-table-with-fillfactor-is-refused-by-postgresql.md) | Mended |
| [W4002: a partitioned table's replica identity is not restored](W4002-a-partitioned-tables-replica-identity-is-not-restored.md) | Mended |
| [W4009: what relies on a partitioned key is not restored](W4009-what-relies-on-a-partitioned-key-is-not-restored.md) | Mended |
| [W5102: a reattached partition keeps a key disabled](W5102-a-reattached-partition-keeps-a-key-disabled.md) | Mended |

## Security
| Bug | Status |
|---|---|
| [W60: a flood of TLS handshakes at the SQL port held up commits](W60-handshakes-hold-up-statements.md) | Mended |
| [X2: a view could carry SQL into a dump, which the superuser then ran](X2-view-carries-sql-into-a-dump.md) | Mended |
| [X3: another role's function could take over a procedure's default](X3-procedure-default-captured.md) | Mended |
| [X10: `bench` and `audit` gave the superuser's password to an impostor](X10-tools-give-the-password-away.md) | Mended |
| [X13: a stranger could tell which roles exist](X13-strangers-learned-role-names.md) | Mended |
| [X14: a stranger who flooded `/metrics` stopped commits](X14-metrics-flood-stops-commits.md) | Mended |
| [M109: replacing a function opened a policy to every tenant](M109-replaced-function-opened-a-policy.md) | Mended |
| [W1200: the log and the console showed a subscription's rows](W1200-the-log-showed-a-subscriptions-rows.md) | Mended |
| [Y1: a table's owner ran its code as a partition's owner](Y1-parents-code-ran-as-a-partitions-owner.md) | Mended |
| [Y2: `import` dropped `BYPASSRLS`](Y2-import-dropped-bypassrls.md) | Mended |
| [Y3: `import` dropped the database's grants and its owner](Y3-import-dropped-the-databases-rights.md) | Mended |
| [Y4: `import` made a limited membership a full one](Y4-import-widened-memberships.md) | Mended |
| [Y8: `import` ran a role's `search_path` as SQL](Y8-import-ran-a-search-path.md) | Mended |
| [Y16: `import --finish` ran a tenant's view as the superuser](Y16-finish-ran-a-tenants-view.md) | Mended |
| [Y18: `import` took a source's role for Ledgerline's role of that name](Y18-import-merged-namesakes.md) | Mended |
| [Y19: `import` applied a role's settings for one database to all](Y19-import-misplaced-settings.md) | Mended |
| [Y20: a subscription ran a partition's checks as the parent's owner](Y20-subscription-ran-a-partitions-code-as-the-parents-owner.md) | Mended |
| [Y24: a domain's check was validated as the caller](Y24-domain-validated-as-the-caller.md) | Mended |
| [Y25: rights on one table reached its partition tree](Y25-rights-reached-a-partition-tree.md) | Mended |
| [Z2: an upsert took a row that its view hides](Z2-an-upsert-took-a-hidden-row.md) | Mended |
| [N111: An archive is unencrypted unless a key is given](N111-an-archive-is-readable-by-default.md) | A stated limit |
| [N112: A role with few rights can harm other sessions](N112-any-role-can-end-a-listener.md) | **Partly open** |
| [N113: Row security and column privileges shipped after a partial review](N113-a-barrier-views-own-cast-quotes-a-hidden-row.md) | Mended |
| [W2101: a parent's owner cannot index another role's partition](W2101-a-parents-owner-cannot-index-by-its-function.md) | Mended |
| [W2510: the console shows what a subscriber's routine raises](W2510-console-shows-what-a-subscribers-routine-raises.md) | Mended |
| [W3202: a failed rebuild left a role's code on a superuser's partition](W3202-a-failed-rebuild-leaves-code-on-a-partition.md) | Mended |
| [W3403: the statement that opens the source runs an ordinary role's function](W3403-opening-the-source-runs-an-owners-function.md) | Mended |
| [Y23: two errors quote rows that a policy hides](Y23-errors-quote-hidden-rows.md) | Mended |
| [N110: One certificate is the whole cluster, and cannot be revoked](N110-a-replaced-certificate-still-opens-the-cluster.md) | Mended |
| [W8552: the shipped etcd settings need a revocation list](W8552-the-shipped-etcd-settings-need-a-list.md) | Mended |
| [W8550: a leader loses its advisory lock in a brief outage](W8550-a-leader-loses-its-lock-in-a-brief-outage.md) | Mended |
| [W8551: a lossy link passes for a dead machine](W8551-a-lossy-link-passes-for-a-dead-machine.md) | **Open** in part |
| [N120: A new cluster's certificate expires after 365 days](N120-a-default-certificate-stops-the-cluster.md) | Mended |
| [Y21: Ledgerline's own `pg_dumpall` does not restore the memberships that another role granted](Y21-dumpall-loses-memberships-that-another-role-granted.md) | Mended |
| [W3903: a role holds up its own revocation](W3903-a-role-holds-up-its-own-revocation.md) | Mended |
| [W8350: any role could end another's session by a revocation](W8350-any-role-ends-a-session-by-a-revocation.md) | Mended |
| [W8302: an upsert takes a row that a plain view hides](W8302-an-upsert-takes-a-row-that-a-plain-view-hides.md) | Mended |
| [W3904: a `NOINHERIT` owner inherits `pg_database_owner`](W3904-a-noinherit-owner-inherits-pg-database-owner.md) | Mended |
| [K224: A node that restarts without its list of revocations, or on an older one, admits revoked keys](K224-a-revoked-key-gets-into-a-restarted-node.md) | Mended |
| [K225: By default all machines share one key, which never expires and gives the whole volume](K225-all-machines-share-one-key.md) | **Open** |
| [K227: The log showed part of a string](K227-the-log-showed-part-of-a-string.md) | Mended |
| [K229: any role could hold up another's removal](K229-any-role-could-hold-up-anothers-removal.md) | Mended |
| [W11800: A refilled store lacked the wire version, so a consumer skipped commits](W11800-a-refilled-store-lacked-the-wire-version.md) | Mended |
| [W11812: Another cluster's certificate was said to be revoked](W11812-another-clusters-certificate-was-said-to-be-revoked.md) | Mended |
| [W12300: a repeatable sample gave a key away](W12300-a-repeatable-sample-gave-a-key-away.md) | Mended |
| [W13300: `import --check --accept-loss` was taken for a return with loss](W13300-a-check-with-accept-loss-opened-the-source.md) | Mended |
| [W13301: A write was refused just after the metadata store was back](W13301-a-write-was-refused-after-the-store-was-back.md) | Mended |

## Commands and `status`
| Bug | Status |
|---|---|
| [D5, O6, N10: `status` believed the holder's count too soon](D5-status-believes-the-writer-too-soon.md) | Mended |
| [M5: `verify` passed what it did not check](M5-verify-passes-what-it-did-not-check.md) | Mended |
| [N8: `bench` waited for ever on a silent node](N8-bench-waits-on-a-silent-node.md) | Mended |
| [O7: `remove` stopped whichever node had the dead one's address](O7-remove-stops-another-node.md) | Mended |
| [O8: commands on a copied folder acted on the original](O8-commands-on-a-copied-folder.md) | Mended |
| [O9: `drain` and `remove` took an emptied store for an empty node](O9-drain-trusts-an-emptied-store.md) | Mended |
| [O10: a `demo` that refused to run stopped the cluster in its folder](O10-refused-demo-stops-the-cluster.md) | Mended |
| [O11: everyone could be locked out for good](O11-up-makes-a-password-that-nobody-knows.md) | Mended |
| [O12: a node in a fourth zone was ignored, and could not be removed](O12-node-in-a-fourth-zone.md) | Mended |
| [O13: `status` showed the file's zone, and not the one that placement uses](O13-status-shows-the-files-zone.md) | Mended |
| [O14: a writer whose log was not read hung its clients](O14-unread-log-hangs-the-writer.md) | Mended |
| [O15: two untruths of `status` and `/writer`](O15-two-untruths.md) | Mended |
| [U53: commands panicked on a closed pipe](U53-closed-pipe.md) | Mended |
| [U55: `status --etcd` called a running cluster stopped](U55-status-without-etcd.md) | Mended |
| [U58: no alert fired while inserts were refused for lack of room](U58-no-alert-while-inserts-are-refused.md) | Mended |
| [U60: a killed command left a node that no command could find](U60-node-that-no-command-could-find.md) | Mended |
| [U61: `status --json` could not say that it did not know](U61-status-could-not-say-unknown.md) | Mended |
| [U63: the forecast of the wait after the loss of a zone and a node ignores slow links](U63-forecast-ignores-the-links.md) | Mended |
| [U66: `bench` failed if a failover came while it created its tables](U66-bench-creates-its-tables-twice.md) | Mended |
| [O111, W1203: a renewal in a partial copy lost the authority or the hosts](O111-W1203-a-renewal-trusted-what-was-missing.md) | Mended |
| [W1206: `ledgerline psql` went to another server](W1206-psql-went-to-another-server.md) | Mended |
| [M112: `verify` reports damage after a generated column is widened](M112-verify-reports-a-widened-generated-column.md) | **Partly open** |
| [O102: `declare-lost` accepts a running node](O102-declare-lost-accepts-running-nodes.md) | Mended |
| [O106: turning backups on stops the documented rolling restart at its first node](O106-turning-backups-on-stops-the-rolling-restart.md) | Mended |
| [O108: on old metadata, `remove` calls a node with segments empty, and stops it](O108-remove-believes-old-metadata.md) | Mended |
| [O115: `remove` forgets a node that commits still wait for, and `declare-lost` then cannot name it](O115-remove-forgets-a-node-that-commits-wait-for.md) | Mended |
| [W1210: with a restored cluster's file, `status` and `psql` take the old cluster's writer for their own](W1210-status-and-psql-take-the-old-clusters-writer-for-their-own.md) | Mended |
| [W2505: `verify` stops at a partition with two owners](W2505-verify-stops-at-a-partition-with-two-owners.md) | Mended |
| [W2650: `drain` was refused just after another drain was cancelled](W2650-drain-refused-just-after-a-cancel.md) | Mended |
| [N109: `status` and alerts understate trouble](N109-a-takeover-forgets-the-archives-lag.md) | Mended |
| [N156: `verify` passes damage that it does not look at:](N156-verify-passes-a-row-that-breaks-a-check.md) | **Open** |
| [O103: `remove` says that a silent database node is removed, and it comes back as the writer](O103-removed-node-comes-back-as-the-writer.md) | Mended |
| [O104: `verify --table` says that a partitioned table "is not a table"](O104-verify-refuses-a-partitioned-table.md) | Mended |
| [O105: after `accept-tear`, one damaged table stops every `pg_dump`](O105-one-damaged-table-stops-every-dump.md) | Mended |
| [O110: a replica that is removed under a slow reader registers again, and the cluster stays degraded](O110-removed-replica-stays-in-status.md) | Mended |
| [O112: no alert fires for a storage node that waits for `adopt`](O112-no-alert-for-a-node-that-waits-for-adopt.md) | Mended |
| [W1204: the console shows moved and removed nodes as down, and a healthy cluster as unavailable](W1204-console-shows-moved-and-removed-nodes-as-down.md) | Mended |
| [W4013: status denies that an empty folder ends the wait](W4013-status-denies-that-an-empty-folder-ends-the-wait.md) | Mended |
| [K206: `declare-lost --config` takes a paused node whose queue of connections is full for a dead one](K206-declare-lost-accepts-a-paused-node.md) | Mended |
| [K257: A console token with `+`, `/` or `=` cannot log in from the page](K257-a-base64-console-token-cannot-log-in.md) | **Open** |
| [W11610: With the shipped `haproxy.cfg`, every application's machine sends all its reads to the same replica](W11610-every-machines-haproxy-picks-the-same-replica.md) | **Open** |
| [W11613: With Debian's usual `/etc/hosts`, the shipped PgBouncer file never reaches the shipped HAProxy](W11613-the-shipped-pgbouncer-cannot-reach-the-shipped-haproxy.md) | **Open** |
| [W11802: A command ignored `--etcd-prefix`, and acted on the other cluster](W11802-a-command-ignored-its-etcd-prefix.md) | Mended |
| [W11804: A renewal in a directory without `password` makes a new one, and says to install it](W11804-a-renewal-makes-a-new-password-and-says-to-install-it.md) | **Open** |
| [W11806: `remove` stopped another cluster's writer](W11806-remove-stopped-another-clusters-writer.md) | Mended |
| [W11807: The `dsn` of `status` led to another cluster's writer](W11807-the-dsn-led-to-another-clusters-writer.md) | Mended |
| [W11808: `status --wait` succeeds while a replica is still cold](W11808-status-wait-passes-with-a-cold-replica.md) | **Open** |
| [W11810: A new writer sent probes that 0.2.0's storage nodes could not read](W11810-a-new-writer-sent-probes-that-old-storage-could-not-read.md) | Mended |
| [W11811: The first revocation under a new authority leaves the cluster degraded until every node has restarted](W11811-the-first-revocation-under-a-new-authority-degrades-the-cluster.md) | **Open** |
| [W12101: A batch job that is cancelled after it has committed changes is in neither the log nor `pg_stat_statements`, so its time cannot be found](W12101-a-cancelled-batch-leaves-no-time-to-restore-to.md) | **Open** |
| [W12104: Savepoints with new names push rare statements out of `pg_stat_statements` within seconds](W12104-savepoints-push-a-mistake-out-of-the-statistics.md) | **Open** |
| [W12306: `verify` printed a user's line ends and terminal codes](W12306-verify-printed-terminal-codes.md) | Mended |
| [W13406: The manual's steps from 0.2.0 stopped the cluster](W13406-the-manual-rolled-from-0.2.0.md) | Mended |

## Faults of the tests themselves
| Bug | Status |
|---|---|
| [U11: the checker of schedules reported a serial order as missing](U11-checker-misplaces-a-reader.md) | Mended |
| [W63: the cluster tests took a dying node for gone](W63-tests-took-a-dying-node-for-gone.md) | Mended |
| [W82: a test of large commits failed now and then on a busy machine](W82-test-wrote-before-the-load-was-in-view.md) | Mended |
| [W124: a test waited for a health that its own snapshot prevented](W124-test-waited-for-health-that-it-prevented.md) | Mended |
| [W264: a new fault gave every kept seed another story](W264-a-new-fault-changed-the-kept-seeds.md) | Mended |
| [W421: a cluster test killed a process that was already dead](W421-a-test-killed-a-dead-process.md) | Mended |
| [W500: the test of a silent replica also measured the machine's speed](W500-test-of-a-silent-replica-measured-speed.md) | Mended |
| [W501: the simulator's operator overlooked a drain that it had restored](W501-simulator-forgot-a-restored-drain.md) | Mended |
| [W581: a test of page reads left its number of layers to chance](W581-a-test-of-reads-left-its-layers-to-chance.md) | Mended |
| [W632: a test of hedges took for granted whom a replica asks](W632-a-test-of-hedges-assumed-whom-a-replica-asks.md) | Mended |
| [The promise checker blamed `status` when room had come back](fill-blamed-status-for-room-that-came-back.md) | Mended |
| [The promise checker waited for disks to overshoot their reserve](nearly-full-kills-waited-for-an-overshoot.md) | Mended |
| [The test of a new writer's cache counted reads from before the failover](warm-cache-test-counted-a-slow-scan.md) | Mended |
| [K102: the checker did not restart a node that it had stopped](K102-the-checker-did-not-restart-a-node.md) | Mended |
| [K103: a client of the checker kept asking silent replicas](K103-a-client-kept-asking-silent-replicas.md) | Mended |
| [N147: text search was not compared on an emoji](N147-text-search-was-not-compared-on-an-emoji.md) | Mended |
| [N149: a scenario outgrew its ports](N149-a-scenario-outgrew-its-ports.md) | Mended |
| [N165: an early `vouch` was for a node's previous start](N165-an-early-vouch-was-for-the-previous-start.md) | Mended |
| [N168: checks were left out in silence](N168-checks-were-left-out-in-silence.md) | Mended |
| [N142: Seed 9300492 fails, and is not in `crates/sim/seeds-that-failed.txt`](N142-seed-9300492-fails.md) | Mended |
| [W4600: a test expected a stopped worker's memory back at once](W4600-a-test-expects-memory-back-at-once.md) | Mended |
| [W4601: two scenarios of the outside check assume that a volume keeps one group](W4601-two-scenarios-assume-one-group.md) | Mended |
| [W4602: two cluster tests failed by chance](W4602-two-cluster-tests-fail-by-chance.md) | Mended |

## Open, with no attempt yet
| Bug | Status |
|---|---|
| [W10302: half a second without etcd can count as a lapse](W10302-half-a-second-without-etcd-can-count-as-a-lapse.md) | **Open** |
| [W8553: a cancel waits behind a crowd that fills the port](W8553-a-cancel-waits-behind-a-crowd-that-fills-the-port.md) | **Open** |
| [N141: The simulator was weakened in 98025f1c](N141-the-simulator-was-weakened-in-98025f1c.md) | **Open** |
| [N158: The simulator strikes less after seed 31000530 stalled](N158-the-simulator-strikes-less-after-seed-31000530-stalled.md) | **Open** |
| [W2701: the way back stops at a `TRUNCATE` of a table that a partitioned table references](W2701-way-back-stops-at-a-truncate-with-a-partitioned-child.md) | **Open** |
| [W8751: lost messages slow urgent repair more than they did](W8751-lost-messages-slow-urgent-repair.md) | **Partly open** |
| [W8051: a writable view is dumped over a subquery, and restores as read-only](W8051-a-writable-view-restores-as-read-only.md) | **Open** |
| [W8850: a probe aside alerts on a writer of the last release](W8850-a-probe-aside-alerts-on-an-older-writer.md) | Mended |
| [W8851: a replica that fills a small quota is named sick](W8851-a-replica-that-fills-a-small-quota-is-named-sick.md) | **Open** |
| [W8650: the empty groups that should end a tie left it](W8650-empty-groups-left-a-tie.md) | Fixed |
| [W8651: the start of a load made a node late](W8651-the-start-of-a-load-made-a-node-late.md) | Fixed |
| [W9020: a grouped `SECURITY DEFINER` routine used another session's `search_path`](W9020-a-grouped-definer-used-another-sessions-path.md) | Mended |
| [W9720: a large delete from a table with a primary key was never swept](W9720-a-delete-by-primary-key-was-never-swept.md) | Mended |
| [W9850: a grouped call sees a revocation's rows, and keeps the revoked right](W9850-a-grouped-call-keeps-a-revoked-right.md) | Mended |
| [W9520: a retry's reservation did not outwait a group's instant](W9520-a-reservation-did-not-outwait-the-instant.md) | Mended |
| [W9521: a group on a deposed writer could read half a transfer](W9521-a-read-only-group-moved-its-snapshot.md) | Mended |
| [W9021: a sequence gave out a value that it had shown as its last](W9021-a-sequence-gave-a-value-that-it-had-shown.md) | Mended |
| [W9022: a session whose call was in a group showed as idle](W9022-a-call-in-a-group-showed-as-idle.md) | Mended |

## The gateway
| Bug | Status |
|---|---|
| [W9120: a failed `COPY` left a gateway's session busy](W9120-a-failed-copy-left-a-session-busy.md) | Mended |
| [W9121: a long request that was half sent had an unknown outcome](W9121-a-half-sent-request-had-an-unknown-outcome.md) | Mended |
| [W9023: a value could be given back to a sequence that had been set since](W9023-a-value-was-given-back-after-setval.md) | Mended |
| [W9122: the gateway's generated test missed a connection's last error](W9122-the-test-missed-a-connections-last-error.md) | Mended |
| [K223: a terminated session went on through its gateway](K223-a-terminated-session-went-on-through-its-gateway.md) | Mended |
| [W11100: a reader moved to a standby region, and read older data](W11100-a-reader-moved-to-a-standby-and-went-backwards.md) | Mended |
| [W11101: a restored copy could sign production's tickets](W11101-a-restored-copy-signed-productions-tickets.md) | Mended |
| [W11102: a write that was cancelled and abandoned ran after the outage](W11102-an-abandoned-write-ran-after-the-outage.md) | Mended |
| [W11103: a sequence went back for a reader that moved](W11103-a-sequence-went-back-for-a-reader-that-moved.md) | Mended |
| [W11104: the replicas' address took writes](W11104-the-replicas-address-took-writes.md) | Mended |
| [W11105: a switchover ended sessions that were just moving in](W11105-a-switchover-ended-sessions-that-were-moving-in.md) | Mended |
| [W11106: a move was refused like a new login](W11106-a-move-was-refused-like-a-login.md) | Mended |
| [W11107: after a move, a driver's pid named another session](W11107-a-drivers-pid-named-another-session.md) | Mended |
| [W11108: a write behind the login committed under 57P03](W11108-a-write-behind-the-login-committed-under-57P03.md) | Mended |
| [W11109: A link that is busy with rows is taken for a silent one, and all its sessions fail](W11109-a-busy-link-is-taken-for-a-silent-one.md) | **Open** |
| [W11110: a renewal closed a link that still had sessions](W11110-a-renewal-closed-a-link-that-had-sessions.md) | Mended |
| [W11111: after a renewal, a switchover ended busy sessions](W11111-after-a-renewal-a-switchover-ended-busy-sessions.md) | Mended |
| [W11112: `certs` gave a gateway a name that the nodes had](W11112-certs-gave-a-gateway-a-nodes-name.md) | Mended |
| [W11607: nodes and a gateway could be issued one name](W11607-nodes-and-gateways-shared-a-name.md) | Mended |
| [W11611: a ticket expired by another node's clock](W11611-a-ticket-expired-by-another-nodes-clock.md) | Mended |
| [W11612: `psql` and `import` took a gateway's certificate for a node's](W11612-psql-and-import-took-a-gateway-for-a-node.md) | Mended |
| [W11701: A gateway takes a busy node for a dead one, and ends its sessions with `08007`](W11701-a-gateway-drops-the-sessions-of-a-node-that-is-only-busy.md) | **Open** |
| [W13100: a write ran long after its 08007, and after the look that found nothing](W13100-a-write-ran-long-after-its-08007.md) | Mended |
| [W13101: a switchover failed logins that were under way](W13101-a-switchover-failed-logins-under-way.md) | Mended |
| [W13102: a gateway never linked while its first name server was down](W13102-a-gateway-never-linked-with-a-slow-resolver.md) | Mended |
| [W13103: a link that worked one way was kept, with its sessions' locks](W13103-a-link-that-worked-one-way-was-kept.md) | Mended |
| [W13104: the documented change of the authority stopped logins through gateways](W13104-changing-the-authority-stopped-logins-through-gateways.md) | Mended |
| [W13105: strangers who never logged in filled a gateway](W13105-strangers-filled-a-gateway.md) | Mended |
| [W13110: a switchover dropped an unnamed statement whose meaning was the same](W13110-a-switchover-dropped-an-unnamed-statement.md) | Mended |
| [W13116: a cancel that reached the node with its request was lost](W13116-a-cancel-overtook-its-request.md) | Mended |
| [W13117: a gateway that had been renewed outlived its revocation](W13117-a-renewed-gateway-outlived-its-revocation.md) | Mended |
| [W13118: after an outage, a session's own ghost took its place](W13118-a-sessions-ghost-took-its-place.md) | Mended |
| [W13500: the timeout of what a session had left behind ended the session](W13500-a-ghosts-timeout-ended-the-moved-session.md) | Mended |
| [W13501: a cancelled BEGIN split a transaction during the upgrade](W13501-a-cancelled-begin-split-a-transaction-during-the-upgrade.md) | Mended |
| [W13502: without the metadata store, a replica's hiccup ended its readers](W13502-without-the-store-a-hiccup-ended-readers.md) | Mended |
| [W13503: a changed list of etcd's endpoints voided tickets](W13503-a-changed-list-of-endpoints-voided-tickets.md) | Mended |
| [W13504: an old copy of the store revived a terminated session](W13504-an-old-copy-of-the-store-revived-a-session.md) | **Partly open** |
| [W13505: after a refill of the store, two nodes gave out the same pids](W13505-after-a-refill-two-nodes-shared-pids.md) | **Partly open** |
| [W13507: a cancel during a stall ended a session that need not move](W13507-a-cancel-during-a-stall-ended-a-tied-session.md) | Mended |

## Stand-ins and silent replicas
| Bug | Status |
|---|---|
| [W9570: a silent relay cost sound nodes their seats](W9570-a-silent-relay-cost-sound-nodes-their-seats.md) | Fixed |
| [W9571: the first node to be heard again ended the replicas' links](W9571-the-first-node-heard-again-ended-the-replicas-links.md) | Fixed |
| [W10300: a leader that had enrolled a tenth node believed restarts for too long](W10300-a-leader-that-enrolled-a-tenth-node-believed-restarts-for-too-long.md) | Mended |

## Standby regions
| Bug | Status |
|---|---|
| [K201: the old region writes while it cannot reach its archive](K201-the-old-region-writes-while-it-cannot-reach-its-archive.md) | Mended |
| [K202: two standbys both take commits](K202-two-standbys-both-take-commits.md) | Mended |
| [K211: a standby region serves balances of any age](K211-a-standby-region-serves-balances-of-any-age.md) | Mended |
| [K226: an empty file in the archive stops the cluster](K226-an-empty-file-in-the-archive-stops-the-cluster.md) | Mended |
| [K287: A standby region that was away for days may never catch up](K287-a-standby-region-that-was-away-for-days-may.md) | **Open** |
| [W11200: a move between regions brings back the superuser's old password](W11200-a-move-brings-back-the-superusers-old-password.md) | Mended |
| [W11201: a second standby hides its lag after a move](W11201-a-second-standby-hides-its-lag-after-a-move.md) | Mended |
| [W11202: a standby that returns takes over beside the source that was resumed](W11202-a-standby-that-returns-takes-over-beside-the-resumed-source.md) | Mended |
| [W11203: a restore to a time lacks commits, if the cluster was a standby then](W11203-a-restore-to-a-time-lacks-commits-after-a-move-back.md) | Mended |
| [W11204: an old region whose metadata was rebuilt writes beside its successor](W11204-a-region-with-rebuilt-metadata-writes-beside-its-successor.md) | Mended |
| [W11205: a forced resumption repeats the ids of the region that was lost](W11205-a-forced-resumption-repeats-the-lost-regions-ids.md) | **Partly open** |
| [W11206: an old region that took no further commit cannot rejoin](W11206-an-idle-old-region-cannot-rejoin.md) | Mended |
| [W11207: a gateway reads from a stopped region as a node starts](W11207-a-gateway-reads-from-a-stopped-region-as-a-node-starts.md) | Mended |
| [W11208: `rejoin` waits for ever once the successor has moved on](W11208-rejoin-waits-for-ever-once-the-successor-has-stopped.md) | Mended |
| [W11608: the feed needs rights that the manual did not give](W11608-the-feed-needs-rights-that-the-manual-does-not-give.md) | Mended |
| [W13200: a source that was down for two hours forgets its standby](W13200-a-source-that-was-down-two-hours-forgets-its-standby.md) | Mended |
| [W13201: a standby without its metadata store gives its leader up](W13201-a-standby-without-its-metadata-store-gives-its-leader-up.md) | Mended |
| [W13202: a subscription wakes after a move back](W13202-a-stopped-subscription-wakes-after-a-move-back.md) | Mended |
| [W13205: the old region writes until its whole backlog is archived](W13205-the-old-region-writes-until-its-whole-backlog-is-archived.md) | Mended |
| [W13700: an upgraded replica of a standby refuses reads of an idle source](W13700-an-upgraded-replica-of-a-standby-refuses-reads-of-an-idle-source.md) | Mended |
| [W13701: a forced source on a new timeline never stops its successor](W13701-a-forced-source-on-a-new-timeline-never-stops-its-successor.md) | Mended |
| [W13702: an upgraded standby takes over beside a resumed source of 0.3.0](W13702-an-upgraded-standby-takes-over-beside-a-resumed-source-of-0.3.0.md) | Mended |
| [W13703: a source with an emptied bucket is never told of its successor](W13703-a-source-with-an-emptied-bucket-is-never-told-of-its-successor.md) | Mended |
| [W13704: forcing a successor that was replaced leaves two writers](W13704-forcing-a-replaced-successor-leaves-two-writers.md) | Mended |
| [W13705: over a slow store, a planned move never ends](W13705-over-a-slow-store-a-planned-move-never-ends.md) | Mended |
| [W14200: the upgrade stops a region whose forced source is long shut down](W14200-the-upgrade-stops-a-region-whose-forced-source-is-long-shut-down.md) | **Open** |
| [W14201: an idle old region with many sequences cannot rejoin](W14201-an-idle-old-region-with-many-sequences-cannot-rejoin.md) | **Open** |
| [W14202: slots survive an overrule on disks from before the upgrade](W14202-slots-survive-an-overrule-on-disks-from-before-the-upgrade.md) | **Open** |
| [W14203: a standby from before the upgrade never learns its lineage](W14203-a-standby-from-before-the-upgrade-never-learns-its-lineage.md) | **Open** |
| [W14204: after a move back, a forced region repeats its rival's ids](W14204-after-a-move-back-a-forced-region-repeats-its-rivals-ids.md) | **Open** |

## Grouped calls
| Bug | Status |
|---|---|
| [K233: a routine that retries on `serialization_failure` could spin for ever](K233-a-routine-retried-for-ever-on-a-deposed-writer.md) | Mended |
| [K290: three generated tests had been cut](K290-three-generated-tests-were-cut.md) | Mended |
| [W11000: a grouped `INSERT … SELECT` stored balances that missed its own earlier rows](W11000-a-grouped-insert-computed-its-rows-ahead.md) | Mended |
| [W11001: a pipelined call's `now()` was before a time that its connection had stored](W11001-a-pipelined-now-was-too-early.md) | Mended |
| [W11002: a group evaluated `ASSERT` with `plpgsql.check_asserts` off](W11002-a-group-ran-asserts-that-were-off.md) | Mended |
| [W11003: a group stored a value that broke its domain's check](W11003-a-group-checked-a-domain-under-other-settings.md) | Mended |
| [W11004: a grouped `FOR` loop overdrew a wallet](W11004-a-grouped-loop-computed-its-rows-ahead.md) | Mended |
| [W11005: a pipelined call's `now()` ran ahead of the clock](W11005-a-pipelined-now-ran-ahead.md) | Mended |
| [W11006: one call's lock and another's update passed for a change of key](W11006-two-grouped-calls-passed-for-a-key-update.md) | Mended |
| [W11007: a group locked tables that none of its calls used](W11007-a-group-locked-tables-that-no-call-used.md) | Mended |
| [W11809: `LEDGERLINE_GROUP_CALLS=OFF` ended a node at its first login](W11809-a-mistyped-variable-ended-a-node-at-its-first-login.md) | Mended |
| [W12000: grouped inserts used up the space that is kept for `DELETE`](W12000-grouped-writes-used-up-the-reserve.md) | Mended |
| [W12001: a grouped `SELECT` showed a debit without its credit](W12001-a-grouped-read-showed-half-a-transfer.md) | Mended |
| [W12002: updates of a commutative column used up the space that is kept for `DELETE`](W12002-increments-used-up-the-reserve.md) | Mended |
| [W12309: unread replies of grouped calls took memory that nothing counted](W12309-grouped-replies-had-no-bound.md) | Mended |
| [W12310: one parameter held up a whole lane, and ignored its timeout](W12310-one-parameter-held-a-group-for-17-seconds.md) | Mended |
| [W13003: grouped inserts outgrew the volume while the metadata store was down](W13003-a-group-outgrew-the-headroom.md) | Mended |
| [W13004: ids that were drawn under an inserted key did not follow the order of commits](W13004-ids-under-an-inserted-key-were-out-of-order.md) | Mended |
| [W13005: an id that was drawn under `FOR KEY SHARE` committed behind a reader](W13005-ids-under-key-share-were-out-of-order.md) | Mended |
| [W13006: a group locked rows that no call came to](W13006-a-group-locked-rows-past-a-limit.md) | Mended |
| [W13600: a grouped write whose query had `FOR UPDATE` stored other rows](W13600-a-grouped-write-locked-its-source-ahead.md) | Mended |
| [W13601: ids were out of order under a key that the same group had freed](W13601-ids-under-a-freed-key-were-out-of-order.md) | Mended |
| [W13602: a repaired update copied a time that was later than the next call's `now()`](W13602-a-repaired-update-copied-a-later-time.md) | Mended |
| [W13603: other clients' grouped calls used up a short call's timeout](W13603-other-calls-used-up-a-timeout.md) | Mended |
| [W13604: Slow pipelined calls hold up the other clients of their lane](W13604-slow-pipelined-calls-hold-up-their-lane.md) | Mended |
| [W13900: A repaired update came after the `now()` of its connection's next call](W13900-a-repaired-update-came-after-its-next-calls-now.md) | Mended |
| [W14000: A time in a document or an array can be later than a pipelined call's `now()`](W14000-a-time-in-a-document-can-be-later-than-now.md) | Allowed |
