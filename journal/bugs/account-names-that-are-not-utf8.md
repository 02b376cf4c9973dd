# Revoking a name that is not UTF-8 revoked another account

**Found** by an independent model testing access control. `revoke` of a Latin-1 name exited with status 0, left it trading, and closed the
account `Jos`.

**Cause.** The JSON and TOML writers each replaced the invalid bytes in their own way.

**Fix.** Such names are escaped in the directory files and in control messages, with a control character that no name contains. Refusing
them would have locked out stored accounts. UTF-8 names and etcd's keys are unchanged. A node of an earlier release accepts such an entry,
which has no effect there.

**Test.** `DirectoryTest.CommandsTakeAnAccountNameThatIsNotUtf8Literally`.
