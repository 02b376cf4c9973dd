# Sessions chased their account between two gateways

**Found by** the simulator, in seed 491 of the `accounts` suite.

**Symptom.** Without a fault, the sessions of one account moved back and forth for over 20 s.

**Cause.** A refused session moves to the owner. If the account arrived meanwhile, the move continued and took the account along, while the other sessions were following it in the opposite direction.

**Fix.** The account's arrival at a serving gateway cancels those moves, unless they have frozen.

**Cost.** None.

**Test.** `simulator_account_seeds`.
