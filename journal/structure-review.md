# Structure review

A model that had not written the code reviewed its structure. It read nearly all of `src`, most of `apps/{node, terminals,
connect, runner, directory, venue}`, the core of the simulator, and the headers of `apps/{proxy, history, control, report}`.
The rest, including `bench` and `tests`, was only scanned by scripts: for identifiers used once, functions of the same name,
repeated lines, conditional operators used as statements, and reflowed comments.

## The layers were not enforced

All layers share one include path, and so do all programs. `src/wire` could include `handoff/transitions.h`, and a program
could include `src/base/range_set.h`. The linker notices neither, because both are header-only. CMake also accepts cycles
among static libraries.

| Option | Result |
|---|---|
| A private include root for each target | Not built. It moves every header or needs a tree of symbolic links, misses `"../x.h"`, and cannot separate the headers in `include/hst`. |
| A list of allowed includes in the lint script | Not built. It would repeat the link dependencies. |
| Check each `#include` against the targets' link dependencies | Chosen: `hst_check_layers`, 0.3 s. |

The check found one violation: `apps/terminals` included `apps/proxy/terminal_port.h` without linking the proxy. `layers_test`
shows that it rejects eight kinds of include. Its first version broke builds without tests, which have no targets for `sim`
and `bench`; it now skips a directory that is not built.

`nm -u` on the base, wire, stream, handoff and endpoint libraries lists no socket, file or clock function, except
`getaddrinfo` for `resolve_address`.

## Changes

| Finding | Change |
|---|---|
| `Connection` and `ClientConnection` both wrote the keepalive timestamps | `KeepaliveTimer` |
| The state of `Readable` and `Writable` was three members, changed in three functions | `ReadinessTracker` |
| Eight functions of `ClientConnection` manipulated the vector of retired channels | `RetiredChannels` |
| `FinalOffsetResolver`, `PeerPort` and `Packet` were in files named after something else | Their own files |
| Five functions were named `update`; others `write`, `fire`, `announce`, `finish` or `use_connection` | A verb and a noun each |
| 17 conditional operators were statements; others were nested, or selected a function or a counter | `if` statements and named references |
| Comments with metaphors, or with one word left on a line by reflow | Rewritten in `src`, and most of them in `apps` |
| `mix_bits` and `prepend_arguments` were defined twice; one branch of `Bridge::handle_close` was unreachable | Removed |

To show that the library's behaviour did not change, `hst_sim --seed N --trace` ran before and after for seeds 1 to 300. The
1,120,618 lines, which include every datagram, event and transition, were identical.

## Left alone

- `Connection` (about 300 lines) still has both the application's calls and packet assembly, and its subclasses share its
  protected members. Both parts depend on `access_` and `closure_`, so separate files would only share a mutable struct.
- `EndpointContext` is a mutable struct that every part of an endpoint sees. It holds services and queues, not connection state.
- The handoff states are enumerations in tables, not variants. A new state is therefore no compile error in every handler, but
  the simulator can require that each row is taken. `SourceHandoff` compares states by their order.
- `resolve_address` blocks, yet stays in `src/base` with the parser that it shares. The core never calls it.
- `src/io` and `apps/common` each have a descriptor class, the proxy has its own batched socket, and the simulator its own
  `mix_bits`. Sharing them would enlarge the public API.
- `is_loopback` and `write_all` each exist twice in `apps`, with different behaviour (IPv6, and non-blocking descriptors).
- `bench/harness` links `tests/support` for its temporary directory.
- The layer check omits `tests`, which may use any layer.
- No switch was removed. `key_exchange_group` and `HST_USE_IPSEC_MB` were the candidates: the first serves sites that may use
  only P-256, and the second processors other than x86-64.

## Second review

Another model reviewed the code after the speed work. It read `src/{endpoint, handoff, stream}`, the event loop and its driver,
the main public headers, `apps/node`, the bridge and every page of the manual. The rest was only scanned by scripts, or read in part.

The library needed no restructuring, and its hot path was not touched. A scan for six or more repeated lines found 46 pairs,
all alike only in shape, such as lists of fields. Outside the tests, nine top-level functions exceed 42 lines; the two longest, with 62
and 56, are tables of subcommands and of benchmark cases.

| Finding | Change |
|---|---|
| `Targets` both selected gateways and opened peer links | `LinkOpener` |
| `Mover::start_attempt` also handled expiry, and chose the target in a conditional operator inside an `else if` | `process_request`, `select_target`, `start_attempt` |
| `Node::run_until_stopped` held a timer that captured itself, and every step of the shutdown | `trim_heap`, `wait_for_shutdown_drain`, `close_connections` |
| `Recorder`'s safety argument said that nothing is sent before the commit, but votes and some STATE messages are | Corrected |
| The architecture page skipped three steps of an order, and did not lead from a control request to `start_handoff` | A table of the node's parts, and the steps |

`ClusterController::send_requests` (45 lines) stays whole, because its parts share three counters.

### Input files

A cluster file and a scenario were rewritten in 54 ways, as editors and people save or type them. Twenty gave the same result. The
other 34 are invalid TOML, or have a missing or impossible value, such as a node name outside ASCII or `"ORDERS"`. Each of those ended
with status 2 and a message with the file, line and cause. None was misread.

### Defaults

**Retention.** A node deleted confirmed orders after 24 h. Retention also runs at the start, so a node that had been down for a
weekend deleted its last day's orders before it served.

| Option | Result |
|---|---|
| A longer default | Not built. It only postpones the loss. |
| An archive directory by default | Not built. It fills the same disk, and `hst log` would not show the archived orders. |
| No retention unless it is set | Chosen. A nearly full disk drains the node, which costs availability but no order. It needed a log index whose memory does not depend on retention. |

**The TCP bridge.** A socket of user 65534 traded through root's bridge, over IPv4, IPv6 and an IPv4-mapped address. That defeats the
token file's mode 0600. All three are now reset.

| Option | Result |
|---|---|
| A Unix socket, or a password in the stream | Not built. An unmodified FIX client can use neither. |
| The peer's user from `/proc/net/tcp` | Not built. Each lookup would read the list of all sockets. |
| The peer's user from one `sock_diag` request | Chosen. |

A socket that its process has closed can report user 0, so a peer could pass as root by closing right after its write. The bridge
therefore requires an inode; without that condition, the test that is now `OtherUserThatClosedBeforeTheAcceptIsRefused` fails. The cost is that the bridge's own
user is refused in that case too, with `final_offset=0` on stderr. A half-close is not affected.

A restored block-level snapshot can still give a final offset that is too low. Without a replica, the node cannot distinguish it from a
power loss.

### Changed tests

| Commit | Verdict |
|---|---|
| `109706c`, `check_survival` | Stricter for outages of up to two thirds of the liveness timeout. But it accepted an owner that logs queued input after a 40 s pause, which the earlier check rejected. `e55e48d` rejects that case again. |
| `ab3dce4`, the directory's retry test | As strict as before: it fails when the retry is removed. |

## Third review

A model that had not written the code reviewed it after replication, failover, the feed and the server library were added to 9cff477.
It read `src/{c_api, client, cluster, connection, crypto, feed, io, replication, runtime, storage, xdp}`, nearly all of `src/server`, and the
source files of `src/{endpoint, peer}` and `apps`. It read parts of `src/{base, recovery, stream, support}` and few public headers.
`src/{handoff, wire}` were only scanned by scripts.

A scan for six or more repeated lines found 55 pairs in the repository, 53 of them alike only in shape. A scan for identifiers that the product
never uses found one dead function, and no unused setting. The largest source file has 446 lines.

| Finding | Change |
|---|---|
| Nothing called `NodeProcess::wait_until_ready`, although the journal described its wait | Removed |
| `is_settled`, `has_room_for`, `draw_seed`, `stop_promptly`, `kProbationPeriod` | `has_initial_inventories`, `has_output_capacity`, `generate_seed`, `start_immediate_stop`, `kSlowDiskHoldDownTime` |
| A comment promised that a crash loses no trace line, but a thread writes them now. The comments of both directory stores omitted the revocations | Corrected |

### Left alone

- `Connection` asks eight times whether it belongs to the peer links, and `ClientHandshake` uses the wire flag `handshake_link_flag` for the same
  purpose. Nearly all of these feed or read `LinkLoad`. One object that only links have would replace them. This is the largest departure from the
  rule that a profile, and not a branch, expresses a role.
- `DirectoryWatcher` keeps its state across restarts in two ways: local changes for a file, and a whole copy for etcd.
- `intercept_syncs()` is public and documented, but only tests and the load test call it.
- `src/support` holds `ChildProcess`, `PortReservation` and `LatencyHistogram`, which no node uses.
- `live_writer.cpp` sleeps and reads the clock in `src/storage`. Only the replay functions that take a path reach it.
- Starting a thread with all signals blocked, prefetching an object, `TimerQueue` and the descriptor class each exist once in both libraries.
  Sharing them would enlarge the public API.
- `storage::BatchQueue` and `replication::BatchQueue` are unrelated classes, as are the two `InventoryRequest` messages of repair and the feed.
  The log's recovery still calls its record of the previous incarnation a verdict.
