# An exception of another type aborted nodes

**Found by** an independent model testing accounts.

**Symptom.** A handler threw a plain struct. Its node aborted, and so did the next one, at which the terminal resumed.

**Cause.** The server caught only `std::exception`.

**Fix.** Every place that guards an application's code catches any type.

**Cost.** None.

**Test.** `NonstandardExceptionAffectsOnlyItsConnection`.
