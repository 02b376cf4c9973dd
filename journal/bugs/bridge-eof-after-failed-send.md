# A TCP client reads an EOF after its send() has reported the reset

The bridge cannot fix this. Linux stores a reset as one pending error of the client's socket. The first call takes it, and a later `recv()` returns 0.
Two plain sockets on loopback show it without HST: after a close with `SO_LINGER` 0, `send()` fails with `ECONNRESET`, and `recv()` returns the last byte and then 0.

The bridge can send only a FIN, a reset or nothing. A FIN is the wrong answer for every client, and silence blocks it for ever. An error in the stream would corrupt the
client's protocol. A second reset finds no socket. The client has been told once, by its `send()`, and docs/guides/connect.md says what it must do.
