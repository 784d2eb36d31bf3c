# The last mends of disks, backups and import

A model that did not write these fixes tested them for 20 minutes, with real processes on a loaded machine. It found no new loss of a commit.

## Finds
Each has a script in `checks/known-bugs` that names its promise, and whose control passes. Its entry in `journal/bugs` has the cause.

| Id | Kind | Needs | Showed | Control | 0.2.0 | Cause |
|---|---|---|---|---|---|---|
| W2509, what is left | An archived commit is lost unasked | A late mount after a rebuild, and another when the site is put back | 2 of 2 | The mount point is emptied | Not run | `Archive::find_end` |
| N106, what is left | A consumer keeps an undone row | A site that is put back, and a polled slot | 2 of 2 | Nothing is put back | Not run | The consumer names no position |
| W3702 | Archiving stops, as `status` shows | A late mount at an upgrade's first start | 2 of 2 | The mount is in time | Passes | W2509's fix, in `Owner::timelines` |
| W3700 | `--finish --way-back` fails | A null in a column whose default is `nextval` | 2 of 2 | No null | Passes | W3401's fix, in `strays` |
| W3701 | The source's inserts fail after the way back | Keys beyond their sequence that are deleted and then drawn | 2 of 2 | Other keys | Fails too | W3401's fix, in `set_sequences` |
| W3703 | `status` is degraded for a second after `up` | An archive, and no replica | 6 of 6 starts. The script: 1 of 2, as starts were slow | No archive | Fails too | `Status::awaits_survey` |

## Is the test of commit 7083037c as strict as before?
Not quite, by reading. The old test was wrong to demand every gap: an idle round comes every 4 s, and upkeep may be quicker.
The new one still needs three gaps that show, and the same repair in the same time. But three more may go unshown, and its check of those has a hole.
`unnoted_at` moves on for as long as there is no new note, and again if the note is deleted. So damage that is never noted or shown passes, though its repair took minutes.
To close that, keep the time of the first new note, and demand one of every turn that shows no gap.
The other two callers of `until_mended` lose nothing. That of a damaged run still demands a gap, and may have the same race.

## What held
- **W3501.** 18 damaged disks of an epoch's first use came back, six of them far beyond the second use. Each raised an alarm and kept every file.
  By reading, the new rule erases no only copy. `is_certain` is false for an epoch that the disk's history lacks, and a fork fails before the rule is reached. `make_room` needs a history that covers the layers.
- **W3101.** Four damaged journals raised an alarm, and were kept. Two that were emptied or deleted, on disks with no layers, raised none, and the other files were erased.
  `Holdings::read` means that: no log is left, as in an empty folder. The bug's entry does not mention it.
- **The first scripts** of N106, W2500, W2503, W2506, W2508, W2509 and W3500 pass.
- **W2506.** All rows were restored in three more cases: `down` at once, `down` after 5 idle seconds, and a mount that fails back.
- **W2507.** `--verify` passes with two gaps, and fails without the bases between them.
- **W3001.** A store that refused every layer had one noted in 47 s. Afterwards its end and an early point were restored.
- **W3002.** Root's restore gave `holds` to the archive's owner.
- **W3400 to W3402, and W3404.** Six kinds of sequence came back right on PostgreSQL 18. Six changes to the source alone were refused, and a schema with many twin rules was not. A read-only database moved.

## Leads
- Not run: W3000, W3004, W3403, and W3501 on a disk that is short of room.
- By W3702's cause, a folder that is put back from a backup of before the upgrade should be refused too.
- `--finish` passes a view that only the source made `security_invoker`, if both sides also changed its query. The guide says that it does not compare such changes.
