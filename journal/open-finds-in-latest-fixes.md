# Open bugs in and around the latest fixes

**Found by** three independent models that tested the fixes up to cc1ef21 on real processes. Each repeats, and passes without its trigger. The causes come from reading the code. None has a fix or a test yet.

| Bug | Likely cause | New since 96bfb49 |
|---|---|---|
| On SIGTERM, the change of a `handle_deactivation()` for which the node fetched the account is lost | The seal precedes the store's own records, which `is_quiescent()` does not see | Before, the handler lacked the account |
| After a node's second disk replacement, replay omitted about 1,900 archived orders | Replay starts a catalog only at a start batch, which was lost with the disk | No, but it omitted 590 |
| A drained node rejoins the log groups when another of three machines stops, and its removal blocks all accounts | Nothing reports that it is needed again | No |
| After a skip, a session's start follows its end | Events ignore the overtaking offsets | No |
| A skipped single copy returns out of order if its node ran on an empty directory | No offset is stored while all nodes are reachable | No |
| An upgrade that also leaves etcd admits revoked accounts | The saved copy of etcd is deleted unread | Only the deletion |
| A node does not copy a revocation of 2aa85e4 that follows its own `unrevoke` | A missing timestamp counts as an earlier one | Yes |
| Two returning nodes of five undo an `unrevoke` | Empty disks copy no timestamps of lifted entries | Yes |
| A stale override undoes a `clear-override` after an upgrade | Any timestamp wins against none | Yes |
| A stopped cluster with `log = false` needs all nodes after the upgrade | Its nodes have no files, like empty disks | Yes |
| Repeated disk replacements stop expiry by age | The wait for another domain's old copy has no limit | Yes |
| A concurrent `move --timeout 1s` makes a drain fail | Not traced | No |

The fixes stay, because each bug that they removed was worse or needed fewer faults.
