# An MTU probe took the next data packet with it

**Symptom.** Behind a forwarding host with an MTU of 1,280 and a slow link, a bulk stream used under half of the link.

**Cause.** The probe and the next packet had the same flow, and the last segment of a segmentation-offload send may be shorter. They left as one message, which the forwarding host dropped whole.

**Fix.** A probe has no flow. The stream now uses 433 of 500 kbit/s.

**Test.** `MtuProbeTest.ProbeSharesNoSendWithData`.
