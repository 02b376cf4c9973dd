# A stale override undid a `clear-override` after an upgrade

**Found** by an independent model testing the fixes to access control. An upgraded node missed a `clear-override` that the nodes of 2aa85e4 received. After their upgrade, they all copied its override.

**Cause.** 2aa85e4 keeps no timestamps, and any timestamp won against none.

**Options.** Requiring a majority would stop a `move` that reached a minority from spreading, in every cluster. Giving the upgraded node's overrides a timestamp would undo a `move` that it had missed.

**Fix.** The modification time of a `directory-view.toml` of an earlier release bounds the node's last command. The node saves that time, and copies no differing override from before it.

**Limit.** As on 2aa85e4, the node that missed the command keeps its override until the command is repeated. An empty disk can copy it from there.

**Test.** `LocalChangesTest.UpgradedNodeCopiesOnlyOverridesFromAfterTheLastWriteOfTheEarlierRelease`.
