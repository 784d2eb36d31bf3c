# W14202: slots survive an overrule on disks from before the upgrade

## How it showed
A model testing the fixes of regions restored a site's disks from before its upgrade, started the new release on them, and ran `overrule-archive`. The command said that the slots were lost. They were not, so a consumer kept a row that the table lacked.

## Cause
The cut records that it has undone commits only from wire version 13 on ([N106](N106-slots-survive-a-site-that-is-put-back.md)). The restored metadata has the older version, and the leader asks once, as its term begins.

## Fix
None yet.

## Test
`checks/known-bugs/W14202-slots-survive-an-overrule-on-disks-from-before-the-upgrade.py`, which is expected to fail.
