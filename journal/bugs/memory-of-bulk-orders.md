# A node kept 16 MiB of each busy log in memory

`ChainedUploadWithPausedReader` allows 100 MB for a node. It took 71 MB with segments, and 101 to 111 MB with the journal and chunks.
A heap profile of the peak had 18 MB of receive buffer, 19 MB of open and unwritten chunks, and 16 MB of cached entries that every member had already synced.

| Change | Peak RSS, MB |
|---|---|
| None | 101, 108, 110 |
| A fixed `M_MMAP_THRESHOLD` of 1 MiB alone | 107 |
| APPEND says what all members have synced, and the cache keeps 1 MiB of that | 85 to 96 in six runs |
| The same, and chunks of 4 instead of 8 MiB | 88 to 96 in four runs |
| The same, and a fixed `M_MMAP_THRESHOLD` of 4 MiB | 80 to 83 in five runs |

A smaller `entry_cache_size` would also have saved memory, but a member that lags would need a state transfer sooner. The smaller chunks double the number of files of a log that writes more than 8 MiB in a minute.
