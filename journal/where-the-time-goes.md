# Where the time goes at full size

**Question.** At 60,000 payments and 100,000 look-ups a second, on about 1,000 machines with all 400 groups written, what do the machines wait for,
and how far is that from the least that they could take? One machine cannot say, since its network is free and its nodes share their cores.
We first ask 18 storage machines, which also tries the scripts, and then the whole fleet once.
