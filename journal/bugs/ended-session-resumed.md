# An ended session placed an order

**Found by** an independent model testing accounts.

**Symptom.** A terminal resumed after `end_session()` and 300 further ended sessions, and the feed had its order twice.

**Cause.** The account keeps 256 final entries, and accepted every unlisted session.

**Fix.** An unlisted session that is past its logon is closed if the list is long enough to have lost an entry. The stored format is unchanged.

**Cost.** A session that is older than the application's accounts looks the same, so a move closes it once its account lists 256 sessions.

**Test.** `EndedSessionCannotResumeAfterItHasLeftTheList`.
