# An idle exchange engine was blocked after its restart

**Found by.** An independent model testing the connectors.

**Symptom.** With `log_retention`, an engine that had read everything matched nothing after a restart.

**Cause.** It saved its cursor only with orders, so later entries expired behind the saved one.

**Fix.** It also saves a changed cursor once per second, which costs one journal line.

**Test.** `ExchangeTest.EngineSavesItsCursorWithoutOrders`.
