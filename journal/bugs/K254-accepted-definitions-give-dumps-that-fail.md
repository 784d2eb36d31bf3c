# An empty composite value does not restore from a dump, and some accepted definitions do not restore into PostgreSQL

Found by a model that tried the admitted bugs on real processes.

## How it showed
An empty composite value does not restore into Ledgerline, and four accepted definitions do not restore into PostgreSQL. It needs: plain use.

## Cause
Not traced.

## Status
Open, with no attempt at a fix. [Its script](../../checks/known-bugs/K254-accepted-definitions-give-dumps-that-fail.py) is expected to fail.
