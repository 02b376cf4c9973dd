# The changelog omitted an upgrade step for the exchange example

**Found by** an independent model testing the clients: after an upgrade of the servers alone, `close()` of the Python package of 2aa85e4 cancelled the trader's orders.

**Cause.** That package and that `hst connect` close without a reason code, both for a logoff and after a failure. The engine now cancels after such a close, and the changelog said that Python programs need no step.

**Fix.** The engine cannot tell the two cases apart, and cancelling is the safe one. The changelog says to upgrade the terminals first. There is no test, because only the changelog changed.
