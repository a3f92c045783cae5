# hosts-8: a tunnel's restart doubled the calls that had just come through it

**Found by** a tester, as hosts-8.

**Showed.** 30 calls were final as 60.

**Cause.** A call is judged up to 3 s after it came in, and a link that the machine did not have was taken for a guest's.

**Fix.** A deleted link that led to other machines is remembered for an hour. A packet from a link that is not known yet has the machine read again first.

**Cost.** One more reading for a link that has calls within 100 ms of its making.

**Test.** `TestCallByALinkThatHasGoneOrIsNewIsStillAnotherMachines`.
