# packets-20: a probe exited if its table was removed just as it put it back

**Found by** a rerun of a tester's script that had passed before.

**Showed.** A script deleted a probe's tables 150 times, beside an NFQUEUE, and the probe exited with "no such file or directory".

**Cause.** A table and its rules are made in two transactions. If a firewall's reload removed the table between them, the second failed. Only tables with no owner can be removed.

**Fix.** The next check, a second later, installs them again. The time between has `flows_lost`.

**Cost.** None.

**Test.** `TestProbeGoesOnIfItsTableIsRemovedAsItPutsItBack` in `agent/internal/probe`.
