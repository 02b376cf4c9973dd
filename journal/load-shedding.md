# Shedding accounts from an overloaded gateway

## Problem

A gateway with a tenth of the CPU time that it needed fell behind by over 10 s in `hst_load slow_node`, while the others were a fifth busy. Nothing moved.

## Decisions

| Question | Options | Choice and reason |
|---|---|---|
| Who has room? | Gossip of loads; a new message; the delay in ACCEPT | ACCEPT. It needs no new wire field and is current. The source aborts before the client hears of the attempt |
| How much leaves? | A fixed share in each round; a share that follows the queue | A FIFO queue grows by the share of the work that is not done, so the delay divided by the timeout is that share. Halving would need six rounds for a tenfold overload |
| When do accounts return? | After a hold time that doubles; at a rebalance | At a rebalance. An idle node cannot tell that it is still slow, so every automatic return would delay its terminals again |
| An account that overloads any gateway | A hop limit in its state; its arrival time | It stays if the overload follows its move, and the others leave, which isolates it |

**Wrong guess.** We expected refusals alone to keep a general overload quiet. With 120 gateways on one core, each searched for room, at the cost of 3,891 failed moves and their handshakes. The drain took 7.5 s, against 4.9 s without them and with the final credit. With 41 nodes
that wait for a core, an instant without a delay looked like room, and accounts moved between equally slow nodes. Room now needs 2 s without a delay, and a gateway whose log peers wait too does not search.
