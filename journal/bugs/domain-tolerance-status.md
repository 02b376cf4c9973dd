# The status overstated what commits survive

**Found by** an independent model testing storage.

**Symptom.** With four copies in three failure domains, the status said that commits survive the loss of one. The loss of the domain with two voters stopped them.

**Cause.** The status counted domains, not quorums.

**Fix.** The reported count is at most 2 unless the group has a quorum without each of its domains. Existing alerts on `hst_log_failure_domains` therefore stay right.

**Cost.** Such a group reports 2 although it spans three domains.

**Test.** `CopyStatusTest.DomainWithHalfOfTheVotersLimitsTheDomainCount`.
