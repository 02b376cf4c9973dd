# A nested control field crashed a node

**Found by** an independent model testing access and configuration.

**Symptom.** An operator's request with 200,000 nested arrays in place of a duration ended the node with SIGSEGV.

**Cause.** The error message printed the value, which is recursive.

**Fix.** The parser refuses any control message with more than 32 levels, which also covers the other recursive operations.

**Test.** `ControlProtocolTest.RejectsADeeplyNestedField`.
