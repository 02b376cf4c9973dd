# One pause made a gateway warm for five minutes

`CrashMatrix` failed in three of three runs: at 30 s, gateway-0 had no handoff in any phase. The first guess was the busy machine. The controller's log showed a warm mark just after the
gateway's pause of 1.5 s at 2 s, so moves avoided it for the rest of the run.

The policy assumed that the backlog of a pause fills one report. With members 100-300 ms away, the reports after that pause were 610, 1,702, 1,247, 1,146 and 112 ms, and those after a cut of 1.5 s were 1,412, 1,589 and 320 ms.
Two high reports that did not shrink sufficed for a mark.

An overload grows by at most 200 ms for each sample, whereas an outage appears as a step. The controller now omits the first second after a step to 400 ms or more, once in 10 s.
A gateway that becomes that slow at once is therefore relieved a second later.

Of nine later runs, seven passed, and two were invalid by generator lag on cores that other jobs shared. One risk remains: on a saturated machine, a gateway can become warm by the machine's own delays, and the scenario then misses its handoffs.
