# The fixes of handovers between regions

A model that had not written the code tried dde5f1f2 on real processes, with four cores of a busy machine. It found [W13700](../bugs/W13700-an-upgraded-replica-of-a-standby-refuses-reads-of-an-idle-source.md), [W13701](../bugs/W13701-a-forced-source-on-a-new-timeline-never-stops-its-successor.md), [W13702](../bugs/W13702-an-upgraded-standby-takes-over-beside-a-resumed-source-of-0.3.0.md), [W13703](../bugs/W13703-a-source-with-an-emptied-bucket-is-never-told-of-its-successor.md), [W13704](../bugs/W13704-forcing-a-replaced-successor-leaves-two-writers.md), [W13705](../bugs/W13705-over-a-slow-store-a-planned-move-never-ends.md).

## What held
- **The fixed bugs' scripts:** W11200, W11202 to W11208, K201, K202, K226, W13200, W13201, W13202, W13205 and the replaced W11201 are ok (16 of 16). K211 has no script.
- **19 planned moves to and fro under load,** with a second standby, and a random kill or pause (a leader or a whole region, up to 7 s) during each `promote` and `rejoin`: none of 7,792 acknowledged commits is missing in any of the three, the writing region changed exactly 19 times, and none of 1,346 reads on the second standby was over 15.5 s old.
- **The limit of 15 s,** in 32 forms of statement on leader and replica (views, functions, procedures, cursors, `COPY`, prepared calls): no table's rows were given. Reads resume when the archive does.
- **14 restores to a time,** from both archives, after a disaster, a rejoin and a move back: all exact.
- **Two standbys with `--accept-loss` at once:** one wins. A successor that was replaced while down took no commit on its return.
- **0.3.0's leavings:** its pending claim promotes no upgraded standby, and `promote` then works. Three regions upgraded after its move there and back kept one writer, through three more moves.

## Leads
- The blind `--force` waits its 6 s *before* it logs anything. If only the database nodes lack the archive (no right to put in "terms"), storage goes on renewing the standby's lease meanwhile. A `promote` just then could claim every commit wrongly. Not tried.
- `has_told` is set once, so a timeline that the source begins later has no claim (seen in W13701's listing). A source that reaches that timeline without a recovery that reads the others would not stop. Not shown.
- If the *standby* is paused for 7 s during plain `promote`, it blames a healthy source and offers `--accept-loss` (seen once).
- On a standby that is too old, `SELECT last_value FROM a_sequence` and the catalogs still answer, and `EXCEPTION WHEN OTHERS` swallows the `57P03`.
