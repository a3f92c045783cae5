# pods-4: a gateway with no pods in one cluster had no route in any

**Found by** a tester, as pods-4.

**Showed.** East's last gateway pod ended, and its Service stayed. West's calls ended at the gateway from then on.

**Cause.** The Service's address keeps its pods' role, and counted as a running middlebox.

**Fix.** Fronts do not count.

**Cost.** None.

**Test.** `TestServiceWithNoPodsBarsNoRoute`. Each fails without the fix.
