# Handing over unasked, and growing early

**Decision.** A writer hands over by itself if it cannot reach the metadata store, or is of last resort,
once a better replica has been fit to take over for 5 s. New groups are recorded at least half a stripe before
they are needed, and for small groups 1 GB or four stripes before.

**The problem.** A writer that was cut off from the store repaired nothing, so the next lost zone stopped commits
until the link returned. A one-core machine that won the first claim stayed the writer for ever. And a volume of
small groups outgrew them while the store was down, which held up every commit for 62 s in one run.

**Who decides.** Replicas could depose such a writer. But that costs the lease's wait and the commits in flight,
and breaks the rule that a writer which storage hears is left alone. A handover costs neither. So each replica
says in its probes whether it reaches the store and three copies of a group, and the writer chooses.

**Why 5 s.** When the store fails or returns for everyone, nodes notice up to about 3 s apart, and a handover in
that gap would be to a node that cannot claim. The wait doubles with each handover that a node makes, up to ten
minutes, in case its successor keeps failing. An operator's `switchover` to a node of last resort is undone too.

**Growth.** Placing groups without the store would need a recovery to find groups that nobody recorded, which
changes the protocol's core. Recording a whole spare stripe would double a new volume's 400 groups. Half a stripe
is 2 TB at the default size. Any margin can be used up: then [inserts and updates are
refused](bugs/U59-volume-that-cannot-grow.md), and other commits go on.
