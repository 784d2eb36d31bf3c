# Overwritten manifests, the archive's record, and changes of `archive`

A model read three fixes (W3100; W6300 to W6302; O106) and tried them on real processes.

## Finds
| Id | Kind | What happens |
|---|---|---|
| [W7100](../bugs/W7100-a-manifests-garbled-birth-passes-for-a-copy.md) | promise | Sound folders pass for copies if a power cut garbles a manifest's time of birth. The fault was emulated. |
| [W7101](../bugs/W7101-the-wait-passes-before-the-writer-tries-the-new-archive.md) | promise | `status --wait` passes once more after a bad archive has come into use. |

## What held
- No folder passed for a copy, and no payment was lost, in an upgrade from 0.2.0, the way back, a second upgrade, 18 kills of every process with the local marks removed, and two spells of six full disks. No kill dropped the kernel's cache.
- Four histories of late mounts, rebuilt metadata, crashes at a first manifest and an older copy. Each restored every row.
- Twelve rolling restarts to a working archive or to none, on 6 and 12 nodes, passed every wait. Two to a bad one were stopped.

## A second reading of `no_leftovers_count_if_the_record_began_with_the_mount`
It drops 28 of its 168 histories, which passed before: those with earlier leftovers that have a term. The product now archives to such leftovers, as it did before W5301's fix. Real processes show all three states.
The trade is recorded in W5500, but the test is not as strict. The expected failure stops at its first history and first assertion, so nothing demands of the 28 that the real archive is still continued and answers recovery.
Both should be asserted. On real processes, one such history continued the archive and restored every row.

## Leads
- Real power cuts on Btrfs and XFS.
- Whether leftovers that have been archived to in that way can lift the veto.
- A node that restarts with the old `archive` in the middle of a change, and so passes for the one with the new setting.
