# Revocation and external credentials

**Problem.** An operator could not end one account's access, and a leaked operator key meant a new authority on 400,000 terminals.

| Question | Chosen | Rejected, by reasoning only |
|---|---|---|
| Where the list lives | In the directory, which already reaches every node and survives restarts | A CRL: it needs the authority's key for each change, and cannot name an account |
| What identifies a certificate | A digest of its public key | A digest of the certificate, which changes if its holder re-encodes the ECDSA signature. The serial number, which leaves a leaked key usable after a renewal |
| Who is an operator | A list of names in the cluster file | Any client certificate, because terminals may have one. An organizational unit, which an external authority may not grant |
| Which algorithm verifies a token | The type of the configured key | The token's header |

Of cpp-jwt 1.4, only the signature check is used. By its source, `decode()` rejects an `aud` list and the type `at+jwt`, accepts a token without `exp`, and parses before it verifies.
The check parses the PEM key for each token. That cost is not measured.

The work exposed a fault: `Session::close()` on a frozen session was lost if the handoff committed, because the state had left without the reason.

`hst ctl disconnect` asks every node twice, and can miss a connection that is between two nodes both times. `revoke` cannot, because the target checks on arrival.
