# rulings-6: a blast radius counts calls to a gateway's other backends

**Found by** a tester, as rulings-6.

**Showed.** Wrong counts. gw's front rejects web's calls for orders and for search, and both radii give web 660 failed of 900, though 2,400 got through to orders.

**Cause.** By the code, as [rulings-5](rulings-5.md): one row, that of the worst port, stands for all.

**Fix.** None was tried, for want of time.

**Closed in 0.5.0,** with all that is left open above, by [storing targets](../targets-of-rejected-calls.md).
