# Pre-shared keys for resumes and first contacts

**Problem.** A resume and a new peer link each ran a full TLS handshake. [first-contact](first-contact.md) found nothing cheaper that keeps each node's identity, because there was no controller.

## Gain

The fastest of 500 handshakes in memory, with OpenSSL 3.0 and P-256 certificates.

| CPU time, us | Client | Server | Bytes of the server's flight |
|---|---|---|---|
| Certificate of the server, as in a logon or an earlier resume | 314 | 161 | 700 |
| Both certificates, as in an earlier link | 348 | 342 | 700 |
| Pre-shared key | 97 | 65 | 147 |

OpenSSL 3.0's client always generates a key share, which is the one public-key operation left. In return, a server that lacks the key finishes the same handshake with its certificate.
That version has no option to prefer `psk_ke`, so the server clears the common groups when it accepts a key. It also needs a session ID context on both sides. The rest of the cost is spread over its allocations and algorithm look-ups.
A handshake of our own would take a few HMACs, but we did not want to own one.

[mass-failover](mass-failover.md) has the effect on resumes.

## The key of a resume

| Option | Assessment |
|---|---|
| A random key in the ownership's row | It changes the stored record, and must be kept out of chunks and archives |
| Derived from the log secret | Nothing to store, but every former member knows that secret, so a revoked one could pose as a present one |
| One for each member, from a secret that the member gives the owner (chosen) | Nothing is stored, and only those two nodes know it. A restarted member costs certificates for up to 4 s |

The key only replaces the server's certificate. RESUME still authorizes the client, after Finished, so the models are unchanged. The simulator's handshake has the keys, and checks that only the named server has one.

The owner repeats the keys in three packets and every 4 s, instead of awaiting an acknowledgement, because a lost key costs only time. The frame has 85 bytes.

## The key of a link

| Option | Assessment |
|---|---|
| Links opened ahead | 200,000 handshakes at each start of 640 nodes. Not built |
| A key on request | It adds a round trip to the controller to a first contact. Not built |
| Keys in records | 410,000 records, and secrets on disks. Not built |
| The controller derives each pair's key from a secret of the acceptor, and pushes them (chosen) | About 250 bytes for each key. By its rate limit, a start or a takeover of 640 nodes takes 4 s, in which some links use certificates |

The subject of a key is the identity that the controller has verified, so the acceptor applies the same revocations and expiry as to a certificate. The controller's fingerprints join that chain.
The price is that a controller's key now lets its holder pose as any node, and that a running process's memory reveals recorded links.

Accepting a link also scanned all links for those of the same opener. They now have an index, whose gain we did not measure.

## A logon

3,330 logons through 8 admission nodes to 120 gateways, which together saturated 2 cores, opened 960 links. A capture showed that the links used keys. It had about 60 datagrams for each logon:
25 between gateways, which are mostly the commits of nodes too quiet to share a batch, 14 between the admission node and the gateway, and 18 with the terminal, besides 5 for its handshake. Only 0.9 were the links' handshakes.

| Two alternating runs | Logon p50, ms | Samples in libcrypto, on all processes |
|---|---|---|
| Links with certificates | 696, 447 | 8,072, 6,827 |
| Links with keys | 445, 510 | 5,359, 5,780 |

**The logon's time did not measurably change** at 3.5 logons for each link. We did not measure 600 gateways, where nearly every logon opens a link, nor a gateway's rate of accepted links.
The terminal's own certificate handshake and those commits are what remains. We cut neither.
