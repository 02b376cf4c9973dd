# Making the main job run at full size

[full-size-baseline](full-size-baseline.md) has the failure that this work started from.

## Questions for many machines

One machine cannot answer these, because it has neither the cores nor a network whose delay follows the number of datagrams.

1. On 42 machines: does the wide drain finish once no iteration scans the cluster, and what does each change of load control gain there?
2. At a tenth of the size: does the venue run with account state?
3. On 256 machines: does `coldwater.toml` move its 20,000 connections in 10 s with exact final offsets, with and without account state, and where does the time go?
