# The bridge refuses a peer that resets before it is accepted

**Found by** an independent model testing the connectors. Of 20 peers that wrote an order and reset at once, none was served. Each refusal was reported with its offsets.

**Cause.** The bridge asks the kernel for the user of the peer's socket. A reset destroys that socket in the peer's own `close()`.

**Fix.** None is possible while the bridge checks users. Holding back the RST, as it does a FIN, would not keep the sender's socket, and serving an unknown user would let anyone trade. `--allow-other-users` serves such a peer.

**Test.** The expected failure `test_bridge_saves_the_order_of_a_client_that_resets_before_the_accept`.
