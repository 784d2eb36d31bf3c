# Slow pipelined calls hold up the other clients of their lane

Found by a model that tested the fixes of grouped calls.

A few clients that pipeline calls of 5 to 25 ms cut their lane's short calls to between 1/25 and 1/45 of their rate with groups off, with waits of 0.3 to 2.6 s. A statement is kept out of groups only after 32 bad ones, which at that pace takes many seconds.

It is open, and has no test yet.
