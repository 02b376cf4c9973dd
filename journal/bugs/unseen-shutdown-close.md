# The simulator expected a resume after a shutdown's close

**Found** by `hst_sim --suite accounts --seed 8810402` at 2217f52b: "it cannot resume".

**Cause.** A gateway got SIGTERM and could not move a terminal that was cut off. It closed the connection, as documented, which ends the session. The cut dropped that CLOSE. The checker accepted a shutdown's close only if the terminal had seen its reason.

**Fix.** The checker also accepts it if a node has closed that session. The product is unchanged: leaving such a session resumable would delay its `session_end`, or lose it when the whole cluster stops.
