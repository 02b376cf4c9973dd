# One client connector

## Problem

Three programs logged on in three ways. `hst connect` overlapped handshakes every 500 ms and treated every close alike. The terminals cancelled
a handshake after 2 s, and recognized a draining node by comparing its English text. Python started all its attempts on a fixed schedule, so a
node that refused at once still cost 500 ms. None knew retry delays, and resume would have been written three more times.

## Shape

These were compared on paper; only the last was built.

| Option | Result |
|---|---|
| A function that returns a logged-on handle | A resume has a new handle, so each caller would again track the handle, the unread bytes and a pending half-close |
| A second `Endpoint`-like class with stable handles | It cannot know when to free the unread bytes and the resume state of a failed connection |
| An object for each stream, and a `Client` that routes events and timers | Chosen. Ownership answers that question. The logon, outage and unread-byte state are allocated only while they exist, which keeps the object within 128 bytes |

Events are queued and delivered after the connector's own call has returned. The terminals destroy a connector inside its handler, and the
bridge aborts one from a signal handler's callback; with direct calls, both would have needed a timer of their own.

## Who decides to resume

An automatic resume would place orders that are seconds old without the trader's consent, so C and C++ need a call for each attempt. Python
cannot raise in the middle of a read and continue afterwards, because a reader task and a writer task would both have to recover. It takes a
callback that may decline, and refuses a `failover_timeout` without one.

## Unread bytes

A resumed connection receives from the consumed offset, so the bytes that had arrived unread arrive again. Dropping them at `resume()` would
be simplest, but loses them if the resume then fails. Continuing after them in the transport would give a silent gap to a program that uses
`Endpoint::resume()` directly and ignores them. The connector keeps them until the new connection has them all, and skips what the application
has read meanwhile.

## Mistakes

- Offsets exclude the logon request, which maps "the request was not delivered" and "it was, and nothing else" to one value. The history checker
  needs the difference, and reported the five rejected logons of a scenario. `get_logged_offsets()` gives the raw values.
- An unreachable cluster was expected to fail after one `liveness_timeout`. With two nodes it takes 40.5 s in virtual time, because the limit of
  four handshakes replaces the oldest ones. The documented bound is `retry_timeout` plus `liveness_timeout`.
