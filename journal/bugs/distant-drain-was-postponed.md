# A drain of distant terminals was postponed without an overload

666 connections at 230 ms RTT and 30% loss start 222 handoffs a second, each of about 0.73 s. That fills 21 of the window, whose size was 20.8.
Any further delay thus postponed the drain: `UnpacedLossyDrainAtLongRtt` moved 608 to 629 connections on a busy host before its terminals closed, and requires 620. The program from before the load-ordered schedule moved 624.

The window is now at least 24 instead of 16. The first two runs on that host then moved 662 and 666. We did not repeat the drains on many machines with it.
