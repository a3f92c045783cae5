# rulings-5: 1% rejected on each of many ports reads as an outage

**Found by** a tester, as rulings-5.

**Showed.** A false page. gw's front rejects 1% of web's calls on each of 8 ports, and gw and its backends are failing at 7%.

**Cause.** A row has the failures of all ports, and is judged with the good calls of one.

**Fix.** None was tried, for want of time. Judging it with all ports' calls would let a busy port hide a quiet one's outage. It needs the search of raw flows to count failures by port.

**Closed in 0.5.0,** with all that is left open above, by [storing targets](../targets-of-rejected-calls.md).
