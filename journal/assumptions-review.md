# Review of assumptions and cryptography

**Problem.** Tests written with the code share its assumptions about libraries and the kernel. A model that had not written the code read
`src/crypto`, the packet, handshake and connection code of `src/endpoint`, the system calls of `src/io` and `src/storage`, the directory
stores, the token code, `apps/connect` and the file, process and signal code of `apps/common`, as of commit 75569aa.

**Sources.** The manual pages of OpenSSL 3.0.22 and Linux (man-pages 6.03). Excerpts of the kernel's `udp_send_skb`, UDP error handler and
`tcp_close`. The source of cpp-httplib 0.11.4 and the header of ipsec-mb 1.3. etcd's tracker (18089, 18457, 13077, 13100) and a running
etcd 3.4.23. The limits of RFC 9001, section 6.6 and appendix B.1, as quoted in s2n-quic and quiche.

## Defects

Each test marked * was also run without its fix, and failed.

| Assumption | Fact | Fix | Test |
|---|---|---|---|
| One AES-GCM key can serve an epoch | The limit is 2^23 packets, or 2^28 if all are under 2 KiB: under an hour at 1 Gbit/s. A peer link never changes its epoch | The key depends on the packet number / 2^23 | `ChannelTest`* |
| A private key identifies one endpoint | Endpoints may share credentials. One then gave an authentic answer to a status query for another's live connection, and a client that receives it ends the connection | `status_secret` is required with a delivery store, and random without | `ListenerTest`* |
| Cookies protect the pending handshakes | They stop only forged addresses. One host could hold all 4,096 with 137 handshakes/s, and block logons, peer links and control | The last quarter is reserved for hosts with fewer than 8 | `ListenerTest`* |
| Only a packet with new bytes completes a handshake | One that was deferred at `max_connections` completed on any duplicate, from an unvalidated address, to which WELCOME is then repeated | That packet needs a cookie too | `ListenerTest`* |
| `==` may compare cookies | It need not take constant time | `CRYPTO_memcmp` | None |
| A watch from revision + 1 is complete or cancelled | etcd omits a deletion at exactly the compacted revision, so a node kept a drain mark indefinitely | Watch from the last applied revision | `EtcdStoreTest`* |
| cpp-httplib verifies the host name | It accepts the common name even if the certificate lists only other DNS names | OpenSSL checks the name too | `EtcdStoreTest`* |
| It sends the certificate file | Only the first certificate, so one from an intermediate authority was refused | Load the chain | `EtcdStoreTest`* |
| It parses URLs | An IPv6 address with a letter becomes a host name, without TLS | Parse the URL ourselves | `EtcdStoreTest`* |
| TLS files imply TLS | They were ignored for `http://` | A configuration error | `cluster_test` |
| An unchanged directory file gives an unchanged result | `EMFILE` and `EAI_AGAIN` are transient, and the change was lost until the next edit | Retry at each poll | `FileStoreWatchTest`* |
| ipsec-mb's header aligns `gcm_key_data` | Only if `LINUX` is defined: alignment 1 and size 1,008 instead of 64 and 1,024. No failure was seen | Define it | `static_assert` |

**Options rejected, by reasoning.** QUIC's key phase bit needs a header bit, a state machine and a timer for old keys; a key that follows
from the packet number needs none, and the first 2^23 packets stay compatible. Evicting the oldest pending handshake would hang an honest
client in a logon storm, because a client never restarts its handshake. A status secret in the log directory would vanish with an emptied
disk, exactly when the node must answer "unknown".

## Confirmed

| Area | Checked |
|---|---|
| Key schedule | Labels differ and end in a zero byte, and values have fixed widths. The routes and the peer-link flag are bound to the first secret. A target's secret reveals no earlier one |
| Nonces | One counter per direction, checked at each seal. Aborted attempts use up their epoch. A restarted target has another incarnation, and so other keys |
| Replay | Packets are recorded only after authentication, and numbers too old to track count as duplicates. Only the newest packet renews liveness or starts a path challenge. A status reply covers the challenge and the fence flag, and its type differs from the query's |
| Amplification | Handshake answers are within three times the request. RETRY, PATH_CHALLENGE and status replies are one small packet per request |
| Authentication | A peer link needs a certificate with serverAuth. The token's MAC is compared in constant time, before its expiry is trusted |
| OpenSSL | The verification callback's result counts on both sides under `SSL_VERIFY_PEER`. Calls that can return -1 are compared with 1. The error queue is empty before `SSL_get_error`. An absent extended key usage is not taken as "all". HMAC and GCM contexts may be initialized again. `BIO_reset` clears a writable memory BIO |
| UDP | `sendmmsg` loses the error of a later message, and the code retries from it. udp(7) says that unconnected sockets report ICMP errors, but the kernel does so only with `IP_RECVERR`, as the code assumes. An oversized offloaded segment is `EINVAL` or, in newer kernels, `EMSGSIZE`; both are handled. Buffer sizes are reported doubled |
| TCP bridge | A zero linger time resets the connection in `tcp_close`. `accept4` may return a network error, which is retried |
| Files | Short reads and writes are continued. Each rename is followed by a sync of the directory. A failed sync is never retried. Recovery syncs before `POSIX_FADV_DONTNEED`, which skips dirty pages |
| Processes | `PR_SET_PDEATHSIG` follows the creating thread, as the header says. `epoll` rotates through ready descriptors. `CLOCK_BOOTTIME` includes suspension |
| etcd | The gateway's 4 MiB response limit was lifted in the 3.4 and 3.5 branches in June 2021, so snapshots need no paging |

## Remaining weaknesses

- 128 hosts together can still fill the handshake reserve.
- An observer who sees a handshake can make it fail with a forged packet, as in QUIC. Headers show offsets, and status queries the connection ID.
- Epoch secrets are not erased from freed memory. A certificate is checked only at the handshake, so a peer link outlasts its expiry.
- A log directory that already exists is assumed to be durable in its parent. A crash between `mkdir` and the parent's sync, a restart and
  then a power loss could lose it on a file system that does not order metadata.
