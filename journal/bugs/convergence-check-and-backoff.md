# The simulator's convergence check ignored an account's backoff

**Found** by `hst_sim --suite accounts --seed 4106` at d1162301: "convergence: incomplete after 20 s".

**Cause.** A terminal could not reach its account's placement for 80 s. The account came back to it four times, and then waited for 32 s, as [designed](pinned-after-failed-move.md). The check allowed 20 s after any fault.

**Fix.** In `accounts` runs, a cut between a terminal and one server extends the limit to two thirds of the cut's duration after its end, which bounds the backoff. Only a cut of more than 30 s can change the limit. The product is unchanged: each attempt stalls that terminal for 7 s, so a shorter backoff would cost orders more than the late placement does.
