# The Wireshark dissector

**Problem.** A handoff involves three links and two sets of keys. Traces show what the state machines decided, not what was on the wire.

| Option | Assessment (reasoned; only Lua was built) |
|---|---|
| A C plugin that links `src/wire` | One decoder, but a build for each Wireshark minor version, and the codec has no field names |
| Lua with its own AES and SHA-256 | No dependency, but a second implementation of both |
| Lua with Debian's luaossl | Chosen. The schema is repeated, so a test encodes every message type with the library and requires the dissector to consume it exactly |

**Decryption must authenticate.** A packet names only a route and its epoch modulo 4. Every node numbers its routes from 0, so only the
tag tells which key is right. luaossl has GCM but no associated data. Ours is exactly two blocks, so the dissector prepends it to the
ciphertext and corrects the length block with one field multiplication.

**A capture that starts late.** The tag covers the full ACK, run end and offset, of which the header has 16 bits each. Tracking them from
the handshake, as a receiver does, fails in the usual case: a capture at one gateway, of connections that arrived earlier. Searching three
unknown values is cubic. But the tag is linear in the associated data, so up to 84 unknown bits are one Gaussian elimination, and the other
44 equations still confirm the key. Only the packet number, which is in the nonce, needs a search, of 512 values.

**Offload.** On loopback, echoing 11 MB gave 468 captured datagrams that held 15,297 packets, and a capture does not record the segment
size. The dissector finds the second packet by its route and its consecutive number.

**Speed.** User CPU for that capture, alternating, on a busy machine: 8.9, 12.1 and 14.3 s at first; 6.4, 5.8 and 5.8 s with the length
correction cached by key and size. That is enough for single connections, so it was not tuned further.

**Wrong guess.** `CMAKE_INSTALL_LIBDIR` looked like the right destination, but it is `lib` unless the configured prefix is `/usr`, and
Debian's Wireshark reads only its multiarch directory. The package test now asks tshark for the directory.
