# Coordinating a run without a coordinator

## Problem

One scenario must run on one machine and on 200, with no agent and no central process. A machine may lose power
and rejoin. The history checker needs every log record, including those that a disk fault or retention removes.

## Who applies an event

| Option | Cost at 200 hosts and 640 nodes (counted, not measured) |
|---|---|
| One host sends every control request | 640 connections, but cutting that host's power stops all events, and signals still need a local process. |
| Every host contacts every node | 128,000 TLS handshakes, competing with the logons. |
| Each host contacts its own nodes and keeps its own copy of the drain marks | 640 local connections. |

The third was chosen. The assignment is a pure function of the scenario and the hosts file, and events fire at a
common wall-clock time. Clock skew only makes a host's drain marks briefly stale, which costs a refused offer.
Two facts cannot be derived from the clock. A host learns that a remote node has restarted after a drain by polling
that node. It infers that remote terminals are done when its nodes have had no connection for `--linger-duration`.

Proxies and terminals read the scenario and apply their own events, so the runner's whole protocol with them is one
`start` line in, and `ready` and counter lines out.

## Keeping the checker's copy of a log

Hard links change a segment's ctime, which recovery uses to detect a restored disk. Copying on a timer races with
retention. So retention renames segments into an archive, and a disk fault renames the stopped node's directory.
Only a stale disk needs a real copy, which a thread makes.

## Sizing proxies

The first estimate assumed two datagrams per order and gave `scenarios/baseline.toml` two proxy processes. That
guess was wrong at 30% loss: a run sent 1,890,618 datagrams for 208,357 orders, logons included, and the proxies
dropped 13,910 from overload (8 cores at a load average of 18, so the drop count is only indicative). The estimate
now grows with the loss, to four times at 30%.
