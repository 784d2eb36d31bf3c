# W63: the cluster tests took a dying node for gone

## How it showed
On a busy machine, `tools_do_not_give_the_password_to_an_impostor` once failed to listen on the port of a node that it
had just killed.

## Cause
The harness called a process gone when none of its tasks listed an open file. The kernel empties that list first, and
closes the sockets afterwards. This is by reading: the failure was seen only once.

## Fix
The harness first waited until every listed task had ended or was a zombie, and the same test failed once more. A listing of threads
that are ending can miss some, which is the likely reason but was not shown. The harness now waits until the process is a zombie with a count
of one thread. That test also waits until it can listen on the port, whatever held it.

## Cost
None.

## Test
Every cluster test that kills a node goes through `until_gone`. None forces the race.
