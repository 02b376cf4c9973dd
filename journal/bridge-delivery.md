# Every byte through the TCP bridge

## Replies were lost at the end of a connection

A peer sent 12 MiB to an echo gateway without reading. After a gateway crash, or SIGTERM to the bridge, it could read 128,939 bytes: its own
receive buffer. The reset discarded the bridge's send queue, and the transport its unread bytes. After a normal end the bridge closed its
socket, and the kernel gives up on a closed socket whose peer's window stays shut for minutes.

| Option | Result |
|---|---|
| End with FIN instead of a reset | Delivers everything, but a failure then reads as a normal end |
| `SO_LINGER` with a timeout | Blocks the event loop |
| Keep the socket until `SIOCOUTQ` is zero, then reset or close | Chosen. Linux returns queued bytes before the error. No event reports an acknowledgement, so a timer polls |

The closing socket reads and discards input, or a peer that writes before it reads would deadlock. It stops at 64 MiB, or a peer that never
reads would never notice the failure.

## Orders of a peer that writes and closes were dropped

There were two causes. The bridge aborted as soon as a reply could not be written, with input still unread or unsaved; it now delivers that input
first. And it refused a peer whose user it could not find: once its FIN is acknowledged, a closed socket becomes a time-wait entry with user 0.

| Option | Result |
|---|---|
| Serve a peer whose user is unknown | Any local user could trade by closing quickly |
| Accept sooner, on a thread | Still a race |
| A netfilter owner match or an eBPF hook | Needs privileges |
| A classic socket filter on the listener that drops FIN until the user is checked | Chosen. The peer's socket stays in FIN-WAIT-1 |

On Linux 7.3, a closed socket of user 65534 was reported as user 0 without the filter and as 65534 with it. A kernel that derives the user from the
inode reports 0 for every closed socket, which would read as root. The bridge therefore probes at startup, and on such a kernel still refuses.
That branch has not been run on such a kernel.

The filter has two costs. A FIN that arrives before the accept is retransmitted after about 200 ms. And it can carry data: of 100 writes of 50 bytes,
850 bytes arrived at once and 4,150 with the retransmitted FIN. A reply to the first part would have made the closed socket reset and drop the
rest, so the bridge reads all input of a finished peer before it writes.

## The resend recipe

`dd skip=$final_offset | hst connect` was right once. The second run counted from the skipped position, and using its offset in the same
command sent bytes twice. Adding offsets in the shell is easy to forget, so `--input-offset` skips and counts in one place.
