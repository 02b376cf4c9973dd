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
