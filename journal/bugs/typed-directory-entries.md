# The directory file accepted entries that never matched

**Found** by an independent model testing the operator's tools. An upper-case fingerprint revoked nothing, and `gateway-[01-02]` marked
gateway-1 and gateway-2.

**Cause.** Fingerprints are compared as lower-case text, and ranges dropped leading zeros.

**Fix.** The reader converts fingerprints to lower case. A range whose first number has a leading zero keeps that width, in every command.

**Test.** `FileStoreTest.FingerprintsIgnoreCaseAndRangesKeepLeadingZeros`.
