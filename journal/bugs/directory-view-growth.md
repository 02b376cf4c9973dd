# The directory view grows with every account that had an override

**Found** by a model running the soak. After 30 minutes, `directory-view.toml` had 71 KB, above the soak's limit of 64 KiB.

**Cause.** For each account, a node keeps the timestamp of the last override command and the revisions at which a file may still list it.

**Why it stays.** These records stop a [stale node](missed-override-command.md) or an older file from restoring a cleared override. A removed node or an old file can return at any time, so no age makes them obsolete.
One timestamp for `clear-override --all` cannot replace them, because that command only lists the accounts that it has found, and the nodes cannot tell it from single commands. A fix needs a new request.

**Test.** `test_view_has_no_record_of_an_override_that_all_nodes_have_cleared`, an expected failure.
