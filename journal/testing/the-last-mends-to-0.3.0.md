# The fixes of the testers' own finds

A model that had not written the code tried 897fe5b8 on real processes, with four cores of a busy machine. It found [W14000](../bugs/W14000-a-time-in-a-document-can-be-later-than-now.md).

- The finders' scripts pass for W11105, W13500 to W13503, W13507, W13700, W13701, W13703 to W13705, W13800, W13802 and W13900 to W13902. Regions, the gateway, `import` and W13901 got no new triggers, and K210 was only read.
- W13603's script failed in its one run. No call timed out, but 21 of 1,360 got `53000`, the refusal of pipelines under overload. Sixteen grouped calls that spun or waited for a lock each timed out at their 0.4 s.
- A hot row with a future or recent timestamp was no slower for W13900's fix, and lost none of 157,300 updates.
- A healthy clone ran new database nodes over storage of 0.3.0, which was paused for 35 s. All six nodes dropped `ReadPageFrom` with a warning. 292 reads were right, and `verify` was clean.

On the same build, the 39 scripts of the worst bugs of 0.3.0 passed. Of 80 scripts of open bugs, 74 still failed, and two passed and were removed. Three were cut off at 150 s: K278, W13111 and W13112.
W11805's rolls a cluster from 0.2.0, which is now refused, so it can no longer judge and was removed too.
