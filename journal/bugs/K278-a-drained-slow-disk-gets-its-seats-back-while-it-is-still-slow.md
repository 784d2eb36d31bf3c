# A slow disk that has been drained is called well once it is idle, gets its seats back, and slows commits again

Found by a model that went through the project's own records.

## How it showed
A drained slow disk is called well once idle, gets its seats back, and slows payments again. It was not tried again. The records are journal/the-bad-day.md.

## A guess at the fix
probation under load.

## Status
Open, with no attempt at a fix. [Its script](../../checks/known-bugs/K278-a-drained-slow-disk-gets-its-seats-back-while-it-is-still-slow.py) is expected to fail.
