# W14200: the upgrade stops a region whose forced source is long shut down

## How it showed
A model testing the fixes of regions moved production to east under 0.3.0, forced west there, and shut west down for good. East went on alone until it was upgraded, and then stopped. No region took commits. It is a regression.

## Cause
The second fix of [W13702](W13702-an-upgraded-standby-takes-over-beside-a-resumed-source-of-0.3.0.md) takes a resumption at the end of an old predecessor's archive for a new order, whatever its age.

## Fix
None yet.

## Test
`checks/known-bugs/W14200-the-upgrade-stops-a-region-whose-forced-source-is-long-shut-down.py`, which is expected to fail.
