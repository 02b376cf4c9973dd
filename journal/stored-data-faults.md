# Wrong clocks, foreign directories and volatile caches

## Early expiry

**Problem.** One node's clock ran 8 days ahead for 8 s. It expired everything, and the others believed it: the highest expired index of any holder ended all repair below it.

| Option | Why not |
|---|---|
| Also require the age on a monotonic clock | That clock does not survive a restart with the wrong time |
| An expiry counts once a majority has made it | Segments end at different entries on each node, so every ordinary expiry would start a copy |
| The sender applies the other node's retention to its own segments | A repaired copy is younger than its entries, so two holders would restore each other's copies forever |
| **Each node reports when its expiry was due, and a time in the future voids it** | Kept. It changes no stored index, and works while the wrong clock lasts |

The time must be durable before the segment goes, also on a full disk, so it is the name of an empty file. That name also holds the segment's number, which exposed a second fault
of the same kind: deleting the oldest segments by hand looked like expiry.

A clock that is *behind* while a segment is written gives a due time in the past, so that rule missed it: review lost 1,000 of 1,000 bytes this way. Retention now reads the creation time of
each log's last entry before it removes a segment for its age, and the same case keeps all 1,000 bytes. Two options were rejected on paper. Raising the batches' times would weaken recovery's
comparison with the file's change time. Checking a report against the age of the receiver's own copy would make holders restore each other's copies without end.

## Another cluster's directory

The authority can be replaced and node names repeat, so neither identifies a cluster. The status secret stays through every rotation. Its fingerprint is the name of an empty file, which cannot be corrupt,
and which an operator can delete. A directory of an earlier release has no such file and is adopted by the first node that opens it. The log secrets in it could expose a foreign one, but would
also refuse a node whose lost status secret was issued again.

## A missing `fdatasync`

Since segments use `O_DIRECT`, the audit's loop devices stored each write at once. With `data=journal`, ext4 buffers direct writes too. `block_device_test.py` fails without that option.
Any sync on the file system stores all earlier writes, so a single missing call is exposed only if the power fails before the next one.
