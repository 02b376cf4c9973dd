# Small checkpoint parts delayed a vote for over a minute

**Found by** `hst_sim --suite calls --seed 1827`: a final offset stayed unknown although all nodes ran.

All members of a log lost power, so its election needed every vote. One member had received the state, and votes only after it has written a pass. Its syncs took 1 s, and the simulator's cache of 2 KiB gave parts of 1 KiB.

The parts of such a pass now grow with the time that the previous one took, up to the 512 KiB that the default cache gives from the start. The default configuration is unchanged.
Letting them grow with the bytes already encoded was the first attempt. It made large commits on a fast disk too, which `CheckpointTest` rejects.
