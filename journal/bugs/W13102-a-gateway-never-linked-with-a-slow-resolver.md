# W13102: a gateway never linked while its first name server was down

Found by a model testing clients and connectors.

## How it showed
Each look-up took the resolver 5 s, and succeeded. The gateway opened no link again, and lost the writer at the next restart.

## Cause
One limit of a second covered the look-up and the connection.

## Fix
The look-up has the resolver's own limit, and each address that it gives has the second.

## Test
The finder's script, which needs a network of its own, passes now. The suites have no test for it.
