# One ledger decides a disk's room

**Decision.** `storage/src/room.rs` owns every decision about free space. It does no I/O. A job asks for room for a purpose (a copy, a merge, or a move of
layers as they are), gets a reservation or is told why not, and releases it by dropping it. The margins are unchanged, and so is every format.

**Problem.** Each of [D6](bugs/D6-copies-filled-the-disk.md), [W279](bugs/W279-whole-copy-thrown-away-for-its-manifest.md) and
[W541](bugs/W541-the-reserve-did-not-cover-rewriting.md) added a rule where it was found, and W541's caused [W542](bugs/W542-a-segment-was-reserved-for-twice.md).
Six files then asked the file system what was free, and each subtracted its own choice of the other jobs.

- Copies, merges and the output of merges had a counter each. A merge that had to run alone claimed `u64::MAX`.
- Decisions read the node's metrics: the count of journaled bytes, of layers, and of live bytes.
- A new job got no rule unless its author knew of the others. [Copies by pages](copying-by-pages.md) were written beside D6's fix, and claimed nothing.

Writing the rules in one table showed two holes. A move of layers looked at the free space but claimed none, so a long merge could begin in the same
room. And writing a removed file again left no room for the manifest that would name it, which is W279 in another place.

| A job that starts | Leaves room for | Waits for copies | Waits for merges and moves |
|---|---|---|---|
| Copy | The next manifest | Yes | No, since commits may be waiting |
| Move | The next manifest | Yes | No, since it may be what lets a merge fit |
| Merge | The journal, its flush, and moving what shares its inputs' files | Yes | Yes. If it fits not even alone, it runs alone within a bound |

**Options.** Only the last was built.

| Option | Why, or why not |
|---|---|
| Allocate each job's file in advance, and let the file system be the ledger | A merge's size is not known, and one that does not fit by its inputs often fits by its output. It also gives copies no way to go first. |
| One counter, first come first served | A copy that commits wait for would queue behind a merge of a whole segment. |
| Lower a promise as its job writes | Free space is read before the decision. A write in between would be counted in neither. Counting it twice only makes a job wait. |
| **Entries with a purpose, judged by one function** | The table above is that function, and its unit test. |

**What it gains.** No speed and no room. The rules can be read and tested without a disk, and one function asks the file system. The ledger's state is read
before that call, so whatever changes meanwhile counts against the disk. The existing tests of full disks pass unchanged.

**What is left outside.** A flush and the journal have a standing reserve, and ask for nothing. A restore cannot know its layers' sizes, and runs before
any other job. It stops with an error when the disk refuses a write.

**A wrong guess.** We took "the disks are short" and "writes are refused" for the same thing, and the archive gave up its hold on the log when the first
was true. But the writer refuses a commit *before* it would take the last spare byte. With the object store away, the held log filled the disks to just
under that line, and commits were then refused for good. The hold now ends once there is no room for one full batch
(`log_that_is_held_for_an_absent_archive_gives_way_once_writes_are_refused`).
