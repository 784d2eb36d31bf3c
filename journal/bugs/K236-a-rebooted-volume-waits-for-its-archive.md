# After most storage machines reboot, a sound volume stays closed while its archive cannot be reached

Found by a model that went through the project's own records.

## How it showed
After most storage machines reboot, an unreachable archive keeps a sound volume closed, and the way out is a command that can drop commits. It was not tried again. The records are docs/guarantees.md.

## A guess at the fix
as V6.

## Status
Open, with no attempt at a fix. [Its script](../../checks/known-bugs/K236-a-rebooted-volume-waits-for-its-archive.py) is expected to fail.
