# What a stolen node key can write

**Problem.** The controller rebuilds its store from any view whose version it does not know. A node could claim such a version, and so write any record: lift its own account's revocation, or add a member.
It could also submit any log's record, and raise any log's floor by a holder's report, which deletes orders. I found those three by reading the controller's message handlers. No node relays deltas, so that is no fourth.

## Options for views

Only the chosen one was built.

| Option | Verdict |
|---|---|
| Sign only the head | A node keeps a real head of a lost branch for good, and can present any records with it |
| Sign a hash of each node's view | 640 signatures for each shared change, and both sides must agree on a set that deletions of spans change implicitly |
| Sign each record with the controller's certificate | Certificates expire and authorities rotate, while a record lasts for years |
| Require two domains to agree | A private record may have only one surviving reader |
| **An HMAC on each record and version, under a secret of the controllers** | One HMAC for each write. A node stores 20 more bytes and computes nothing, so orders pay nothing |

The price is a file that must outlive the store. Ignoring a view with wrong tags would silently lose revocations after the loss of that file, so such a node is no witness and gets no answer, and the operator decides with `rebuild --trust-views`.
The secret is in a file for each controller, because operators copy `nodes/NAME.*`. `hst init` copies it from any existing one.

## Logs and spans

A record that its owner has registered accepts only the nodes that it lists. A converted log has no such first writer: each holder adds itself, so any node may. `start_time` tells them apart, and never decreases.
A holder's report follows the same rule, or needs a span or floor of that log that names the node. I first required an overlapping span, and `RandomFaultTest` then left a log under-replicated for good. Without that, a node could join a span and then expire it by a size limit of zero.

## Not closed

- A member can corrupt its own groups' records, as it can their entries.
- A node can invent a log. The feed then waits for it until `--skip-missing`.
- After a real rollback, a node can omit records from a real version. The store then counts that version as merged. Merging each node's shared records would close that, at 640 uploads of the directory.
