# Cost of the handshake and the key schedule

**Problem.** A logon storm is bounded by the CPU time of a TLS accept. At 30% loss, each extra datagram in a flight is another chance of a
retransmission. Every handoff derives several keys on each server, within a budget of about 50 us for the whole handoff.

The figures are thread CPU time for in-memory calls, OpenSSL 3.0.22, one core of an AMD EPYC virtual machine that was also compiling.
Each range covers three alternating runs of 300 handshakes or 100,000 operations.

| Handshake (X25519, ECDSA P-256, no tickets, no compatibility records) | Server | Client | Flights in bytes |
|---|---|---|---|
| OpenSSL's automatic chain building | 380-387 us | 900-911 us | 133, 1,077, 88 |
| `SSL_MODE_NO_AUTO_CHAIN` (chosen) | 279-283 us | 666-685 us | 133, 711, 88 |
| The same with a client certificate | 715-719 us | 733-737 us | 133, 713, 553 |

Automatic chain building verifies the server's own certificate in every handshake and sends the authority's certificate, which the client
already has. A client certificate makes an accept 2.5 times as expensive, so only peer links and operators present one; terminals use a token.
An incomplete server handshake holds 45 KB of heap.

| Operation | Cost |
|---|---|
| HKDF-Expand through the one-shot `HMAC()` | 2.09-2.13 us |
| HKDF-Expand through one `EVP_MAC_CTX` per thread (chosen) | 0.73-0.74 us |
| Sealing 100 bytes, key set for the packet | 0.65-0.68 us |
| Sealing 100 bytes, same key as the previous packet | 0.41-0.42 us |

One 32-byte block supplies both the key and the IV of a direction, so an epoch's keys take two derivations instead of four.
`PacketCipher` remembers only its last key: bulk transfers skip the key expansion, and a connection stores no cipher context.

**Role.** The role is the certificate's extended key usage, not a subject field, because OpenSSL's own purpose check then rejects a client
certificate that is presented by a server. OpenSSL treats a certificate without that extension as valid for every purpose, so HST requires it.
