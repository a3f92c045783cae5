# tapes-10: a listing brings back a tenant that had yielded for good

**Found by** a tester, as tapes-10.

**Showed.** A claim from after its source's progress was left out of a listing, and another source's older claim had the address again.

**Cause.** The left-out claim has no sure time left, and so displaces nothing.

**Open.** No fix was tried. It changes the rule for claims, in `recompute` too.
