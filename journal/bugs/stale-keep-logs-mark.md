# An earlier tool's drain copied nothing

**Found by** an independent model testing the operator's procedures.

**Symptom.** After `drain --keep-logs`, the `undrain` and `drain` of e07677a succeeded without a copy, and removing the nodes lost every order.

**Cause.** That tool does not know the keep-logs mark, and left it in place.

**Fix.** A node clears that mark when a request changes only the drain mark. Later tools always send both. It costs nothing.

**Test.** `EarlierToolTest.ChangeOfADrainMarkClearsTheKeepLogsMark`.
