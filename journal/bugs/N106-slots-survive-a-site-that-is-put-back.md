# N106: Slots survive a site that is put back

Found by a model reading the project's records.

## How it showed
Slots survive a site that is put back. A consumer that has commits which the volume now lacks is refused only if it names a position outside the history. Otherwise it goes on, and differs from the volume unnoticed.
Recorded: the last line of `docs/replication.md`; `journal/change-log.md`, where a trial showed it. Cure: "drop its slots yourself".

## Cause
A position is a batch's LSN plus the bytes of all changes. A site that is put back claims the same epoch again, and every epoch counted its batches from one.
So the position of an undone commit soon named a place among the new commits, and the stream began there.

## Fix
Nothing in a site that is put back whole shows it, so the evidence must come from the consumer. All that it gives is its position.
- An epoch's first LSN is drawn from its claim's nonce, out of 2⁴¹ (`Cut::first_batch`). The history has the nonce already, so nothing new is stored or sent, and nodes of 0.2.0 follow such a log.
- A start below an epoch's first batch is refused, as one after its cut was. The changes of a term's first batch have positions in that term, and not just after the cut.
- A start that was ahead of the volume is remembered, so a subscriber that keeps trying is still refused once the volume has passed it.

| Dropped | Why |
|---|---|
| Lose every slot when all disks are in doubt | A power cut looks the same. |
| Add a random number for each term to positions alone | A writer of 0.2.0 that took over during an upgrade would give out lower positions, and its first commits would be skipped. |
| Add it to the change log's length | Such a writer would count it against the slots' bound, and lose them. |

**Costs.** LSNs are longer to read. An epoch has at least 1.9 × 10¹² batches, where it had 4.4 × 10¹².

**What is left.**
- A consumer that names no position, such as `pg_logical_slot_get_changes`, misses no new commit but keeps the undone ones. **No fix is possible for it.**
  Take two runs from one copy of the stopped site. In the first the site simply starts. In the second it starts, commits, is polled, and is put back to that copy.
  Every disk and the metadata are then the same in both, and so is the consumer's next request. So the answers are the same, and one that refuses the second run loses every slot at each restart.
  An operator's `overrule-archive` does show that commits were undone, and could lose the slots. That was not tried: the cut would have to record it, in a field that stops nodes of 0.2.0.
- A consumer whose slot another has streamed since. The drawn start then still refuses it, but for one time in 2,000 for each GB of changes.

## Taking chance out of it
The drawn start alone missed if the new term had covered the position before the consumer first returned: 2³⁰ positions of 2⁴¹ for each GB.

| Option | Outcome |
|---|---|
| Accept only a position at which a commit ends | Not built. Consumers add a message's length to positions, and keepalives name others. |
| A slot stores how far it has been sent, before each send | Not built. It adds a commit to every send, and refuses every consumer that skips ahead. |
| A slot stores each *term* in which it is streamed, and refuses a start in a later one | One commit for each term. But a connector that takes a new snapshot on an old slot would be refused after any failover. |
| The same, but only across a cut that is marked as unproven | **Chosen.** Disks cannot be put back under a machine that remembers them, so such a site always makes that cut. |

A power cut makes one too. A consumer that skips ahead on its first return after that gets an error, whose hint is to advance the slot. Peeking records nothing, so an operator's look does not disarm the check.

## Test
`an_epoch_that_is_used_again_does_not_repeat_its_positions` in `crates/ledgerline/tests/cluster/replication/put_back.rs`,
`a_start_that_was_ahead_is_still_refused_once_the_volume_has_passed_it` in `crates/server/tests/server/slot_lifetimes.rs`,
and `only_an_epoch_with_a_drawn_start_skips_positions` in `crates/protocol/src/history.rs`.
`checks/known-bugs/N106-a-consumer-that-names-no-position-keeps-undone-commits.py` shows what is left, and is expected to fail.

## Weighed again
A new field no longer stops a supported node, once the cluster has wire version 13. So the cut that follows `overrule-archive` records that it has undone commits, and every slot from before it is lost.
A slot stores the last such term when it is made, and is lost when the history has a later one. A word for an archive that could not be read marks nothing, since it says that the disks are the newest.

With an archive, then, a site that is put back loses its slots, unless the undone commits had not reached the archive. Without one the proof above stands, and the script still fails.
The test is `a_site_that_is_put_back_says_what_its_archive_has_and_opens_only_on_an_operators_word`, in `crates/ledgerline/tests/cluster/backups.rs`.
