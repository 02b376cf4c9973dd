# Keeping an account on its gateway

**Problem.** A logon during a gateway's restart landed on another gateway and stayed there, apart from the account's other connections, until an operator ran `rebalance`.
The options were compared by reasoning, and the chosen ones are tested in virtual time.

| Question | Options | Choice and reason |
|---|---|---|
| Who acts? | The returning gateway asks all others; each holder checks its own misplaced accounts | The holder. It needs no message, also covers resumes and directory changes, and costs nothing while no account is misplaced |
| When? | At once; after a delay | After 3 s of availability. Directory files are polled twice a second, so nodes that disagree briefly would otherwise pass a connection back and forth. The delay also lets `undrain --rate` claim the sessions first and keep its pace |
| What stays? | Only accounts with an override; a flag that moves with the session | The flag. A drain to named targets and an application's own moves are deliberate but set no override. It is cleared when the session is on its placement, so `clear-override` returns the account. A later logon of such an account still goes to the placement |
| Retries | The 30 s of an ordinary move; one attempt per delay | One attempt. A waiting request would delay `undrain`, and a full target would be asked twice a second for ever |

## A drain that a deployment undid

A node kept what `hst ctl` had told it until its directory file changed, judged by inode and time. Deploying an identical file put a drained gateway back into service.

Comparing contents fixes that example, but a new override for another account would still have undone the drain. Now a node keeps only the differences from
its file, and drops each one when the file changes that same mark or override. The risk is the opposite error: with a shared file, a node that missed both
writes of a quick drain and undrain would keep the mark. So it reads the file again before it acknowledges a change, and keeps nothing that the file already has.
Three tests had required the old rule and were rewritten.

## Dead placements

In a run on 26 machines, 3,804 convergence moves were offered to dead or just restarted gateways: an idle link is never silent, and a closed one looks available.
The reconciler now opens the link and sends one message on it in each check, so `convergence_delay` counts only while the gateway answers.
