# The manual's steps from 0.2.0 stopped the cluster

Found by a model that tried to break the fix of W11810, before its release.

Nodes of 0.2.0 had come to be refused, while the manual still upgraded them one at a time, and the changelog was silent. Both now say to stop such a cluster first. No test reads those steps.
