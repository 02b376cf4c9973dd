# Revocation and external credentials

**Problem.** An operator could not end one account's access, and a leaked operator key meant a new authority on 400,000 terminals.

| Question | Chosen | Rejected, by reasoning only |
|---|---|---|
| Where the list lives | In the directory, which already reaches every node and survives restarts | A CRL: it needs the authority's key for each change, and cannot name an account |
| What identifies a certificate | A digest of its public key | A digest of the certificate, which changes if its holder re-encodes the ECDSA signature. The serial number, which leaves a leaked key usable after a renewal |
| Who is an operator | A list of names in the cluster file | Any client certificate, because terminals may have one. An organizational unit, which an external authority may not grant |
| Which algorithm verifies a token | The type of the configured key | The token's header |

cpp-jwt 1.4 checked the signatures at first. By its source, `decode()` rejects an `aud` list and the type `at+jwt`, accepts a token without `exp`, and parses before it verifies.
Its signature check takes only PEM text. With keys that OpenSSL parses once, the CPU time per token fell from 491 to 26 us for RS256, and from 571 to 109 us for ES256.

That verifier never parsed the header, so it accepted a token with an unknown `crit`. cjose now parses tokens and checks signatures. We found no handling of `crit` in Debian 12's cjose,
libjwt, jose, rhonabwy or cpp-jwt, so HST rejects that header itself. cjose keeps parsed keys, gets Debian's security updates, and is the only compiled one of the five with a static archive.

Terminals have no directory, so their list is in `authority.pem`, in OpenSSL's format for rejected certificates. Every language already loads that file.
A list that the servers send would be withheld by the very node that it names.

A trial from the documents found that a node which started while etcd was down had no revocations, and that `hst ctl` believed a revoked node. So did the feed.

| Gap | Chosen | Rejected, by reasoning only |
|---|---|---|
| A lost directory file or an empty etcd lifted all revocations | A node keeps each one until `unrevoke` | Keeping them only while the file is absent: the next `hst ctl drain` creates it again without them |
| `hst ctl` and the feed start without etcd | Ask all nodes, require a majority, and reject a key that half of the answers list | Failing, which forbids drains and feed restarts in an outage. A cache, which a new machine lacks. The union of the answers, with which the revoked node could exclude all others |
| A revoked node stayed the placement | `revoke` sets its drain mark | Each node excluding the peers that it has rejected: nodes would disagree, and `locate` would not know. Clearing the mark at `unrevoke`, which could undo an operator's drain |

With the directory in files, `hst ctl` and the feed know only their own copy. Asking the nodes each time would delay every command by the reply timeout while a node is down.

The work exposed a fault: `Session::close()` on a frozen session was lost if the handoff committed, because the state had left without the reason.

`hst ctl disconnect` asks every node twice, and can miss a connection that is between two nodes both times. `revoke` cannot, because the target checks on arrival.
