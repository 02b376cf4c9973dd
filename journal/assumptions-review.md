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

## Second review

A model that had not written the code read the changes to `src`, `include` and `apps` from 75569aa to f82a3da, and again `src/endpoint`,
`src/handoff`, the key schedule, the packet cipher and the TLS handshake. It found no way to lose or duplicate a byte, reuse a nonce or get
a wrong final offset.

**Sources.** poll(2), inode(7), fsync(2), statvfs(3), malloc_trim(3), pthread_sigmask(3) and SSL_CTX_set_verify(3). The kernel's `pipe_poll`
and its page on multigrain timestamps. The source of fmt's `print` and of cpp-httplib. The etcd requests had not changed.

### Defects

Each test failed without its fix.

| Assumption | Fact | Fix | Test |
|---|---|---|---|
| cpp-httplib verifies an IP address | It compares 16 bytes with a 4-byte alternative name, which ASan reported, and lets the common name overrule the alternative names | OpenSSL alone verifies, during the handshake | `EtcdStoreTest` |
| A stderr that `poll` reports is writable | It reports a closed pipe too, and `fmt::print` throws on a write error. One failed TCP connection then ended the bridge and all its others | `fprintf` | `ListenTest` |
| The cluster file changes only with its members | An edit of its settings reapplied the directory file. Where that is not shared, a drained node returned to service | Report only changed members or a changed directory file | `FileStoreTest` |
| The newer of the view and the directory file is current | A deleted directory file has no time, and `mv` keeps an old one, so replaced marks returned at a restart | Remove the view when the store replaces it | `FileStoreTest` |
| The first stored state predates the restored view | If the directory file was invalid at the start, its repair was ignored | Compare the times again | `FileStoreTest` |
| The view file is valid | An invalid one prevented the start | Warn and ignore it | `FileStoreTest` |
| An empty first segment is a spare | At the `recovery_size` boundary it can follow a crash during rotation. Recovery removed it, and replay then reported damage | Leave it to retention | `RecoverySizeTest` |
| `log_path` collects every sanitizer report | Combined with ASan, GCC 12's UBSan writes only to stderr, so the script could miss a node's report | `print_summary=1` | A throwaway program with an overflow |

**Option rejected.** Adding OpenSSL's address check to cpp-httplib's is less code, but leaves the over-read for a certificate with both IPv4
and IPv6 names. The price of the chosen fix is a `static_assert` on cpp-httplib below 0.31: that version changed how the verification mode
is set, and the current one resets it when its own check is off.

The second PATH_RESPONSE now has `PathValidationTest`, which fails with a single response.

### Confirmed

| Area | Checked |
|---|---|
| Sending before the group commit | Votes between servers carry no offset. STATE leaves early only if its ACK and bytes were already in a packet, which followed a commit. Status replies and CLOSE never leave early. Early packets use the link's one packet counter |
| Keys | A retired channel is moved with its counter and never copied. A repeated CLOSE, verdict or PATH_RESPONSE is a new packet with a new nonce. A packet whose data was not kept can be replayed, but it renews no liveness and its frames are idempotent |
| Index file | A throwaway test compared about 70,000 answers with a map, on real files and threads, with appends during searches and with retention. All agreed, also under TSan. Its first version limited the number of pending queries, which depends on speed and failed under TSan; the second required that every query is answered |
| Timestamps | The kernel's coarse clock and `fdatasync` can only make ctime earlier, so neither looks like a restore |

### Sanitizers

| Build | Runs | Reports |
|---|---|---|
| ASan and UBSan, f82a3da | The 20 test directories of `test-sanitizers.sh --all`, 200 simulator seeds, and the scenario below with `detect_stack_use_after_return` | The over-read above, before its fix. One false report: UBSan's vptr check needs a pipe, and `FileStoreWatchTest` had set the descriptor limit to 0. It now uses a symbolic link loop, and still fails without the retry |
| TSan, cfb724d | The script's 8 test directories and the scenario | None |

The scenario ran 200 terminals for 20 s at up to 10% loss, with about 570 handoffs between gateways, a drain, a cut, two pauses and two
kills. It passed in both builds. The builds and tests were started separately, not through the script.

### Remaining weaknesses

- While the memory budget is full, a client that stops inside a large order keeps the one exemption, and other orders above 64 KiB wait for it. [Now limited by a timeout](node-limits.md#a-stalled-client-at-max_buffered_bytes).
- A node saves its directory view after it has answered `hst ctl`, so a crash in between loses that change. [Fixed since](directory.md).
- A client whose address changed with every packet would get a new challenge for each of its two responses, without end.

## Third review

A model that had not written the code read it after replication, failover, the feed and the server library were added to 9cff477.
[The structure review](structure-review.md#third-review) lists what it read. It checked what the code assumes about the kernel and libraries,
not the safety of the replication protocol.

**Sources.** fcntl(2) and socket(7). Excerpts of the kernel's `reuseport_add_sock`, `xp_assign_dev` and `filemap_read_folio`. The header of
ISA-L 2.30, and its x86 dispatch tables from 2.30.0 to 2.32.1. The calls of OpenSSL, libxdp, cpp-httplib and etcd were read, but not compared
with their sources again.

### Defects

Each test marked * was also run without its fix, and failed.

| Assumption | Fact | Fix | Test |
|---|---|---|---|
| A damaged disk returns wrong bytes, and a read error is temporary | A bad sector is `EIO` for its whole page. One kept the node from starting and ended a replay. A running node kept counting the range as a copy, so repair never replaced it | A page that fails twice is read as zeros, which the checksums reject | `CorruptionTest`*, `GroupStorageTest`* |
| A node can start from an empty directory state if the file is invalid | That file now holds the revocations. A typing error and a restart admitted every revoked account and key | The view file keeps the last valid list | `FileStoreTest`* |
| `damage` is the only failure of a replay | `hst_replay_log()` returned `HST_OK` for a restored copy that lacks saved orders | It also fails for `uncertain_ends`. `hst_destroy_endpoint()` closes the log, or every copy of a C server's directory would fail | `CApiTest`* |
| A revoked key is a peer's own | An intermediate authority with an extended key usage looks like a peer. `hst ctl revoke` reported success, and its certificates stayed valid | The command fails and names `authority.pem`, whose check covers the chain | `test_revocation.py`* |
| A 256-bit curve is P-256 | `jwt-keys.pem` also accepted secp256k1 | Compare the curve's name | `test_external_credentials.py`* |
| A running node's disk catches up within the wait | `replay_cluster_logs()` ignored the timeout, and omitted records without the documented warning | It warns | `GroupStorageTest` |

**Options rejected, by reasoning.** Refusing to start with an invalid directory file is simpler, but a typing error would then keep every
crashed node down. Comparing a peer's whole chain with the directory would enlarge each `Event`, and one command could then lock every
operator out. The cost of the first fix is that a read error which lasts for both attempts counts as damage even if it is temporary: an answer
becomes unknown, or a range is copied again. The read error was injected in the simulated disk, not in a device.

### Confirmed

| Area | Checked |
|---|---|
| ISA-L | `gf_vect_mad` needs 64 bytes, which is one symbol. The table format changes with GFNI, but `gf_vect_mul_init` and `gf_vect_mad` changed together, in 2.32. **`ec_init_tables`, which the header names for this purpose, changed in 2.31 already, so it must not replace `gf_vect_mul_init`** |
| A second send buffer | A socket that sets `SO_REUSEPORT` after its bind still becomes number 0 of the group, and closing a later socket does not move it |
| AF_XDP | The send ring asks for a wake-up from the start, also with a driver that never sets the flag |
| Locks | `F_OFD_GETLK` reports the conflicting lock's range and takes no lock |
| Tokens, by reading | The key decides the algorithm, the signature precedes the parse, and `exp`, `iss` and `aud` are required |
| Handshake threads, by reading | A worker uses only copies and its own exchange, and the listener does not advance that exchange meanwhile |

### Remaining weaknesses

All were found by reading, and none was reproduced.

- The feed and `hst ctl` keep no copy of the directory. If they start while etcd is unavailable, they accept a revoked node's replies. So does
  the feed if the directory file is invalid. An entry in `authority.pem` prevents that.
- An absent directory file is an empty one, so a missing mount removes the revocations.
- A token's header is never read, so a `crit` parameter is ignored.
- The audit line has the first 512 bytes of a request, whose type comes last. It is dropped while stderr is a full pipe, and a crash loses
  the lines that are queued for a file.
- A SIGTERM is lost if it arrives while a node shuts down a sealed log in order to start a new one.
- Worker threads start at their first task, so a process limit ends a running node instead of preventing its start.
- AF_XDP learns a host's next hop from frames that are not authenticated yet. A machine on the same Ethernet segment can divert replies, as with ARP.
