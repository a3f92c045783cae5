# browser-outage-time: the timed browser story missed its 15 s

**Found by** a run of CI, as browser-outage-time.

**Showed.** At 6aa8a734 and a load of 210, the first sign of the outage was seen after 15.6 s.

**Cause.** It is put down to a starved browser, which is not proved. By itself, at a load of 160, that sign took 2.7 to 3.9 s in three runs, and the last 11.8 to 12.5 s. At d19930d4 they took 2.6 to 4.2 s and 11.0 to 11.6 s.

**Fix.** The story runs before the package's ten other browsers start. Its limit and its flows are unchanged.

A reading then found two ways in which the test could itself delay the outage. It chose the start, as little as 2 s ahead, before it sent the earlier flows one request at a time, which took 0.4 to 1.0 s in five runs. And one loop both sent the flows and waited for the browser. The start is now chosen afterwards, and the probe has a goroutine of its own.

**Left.** The last sign can't come before 10 s: 8 s to the window's end, and 2 s for the probes. At a load of 80 it took 10.4 to 11.4 s in five runs, and 10.4 to 11.2 s before that change. A browser that is stalled for the other 4 s still fails the test.

**Cost.** The package takes about half a minute longer.

**Test.** `TestAnOutageShowsInTime` in `internal/serve/web`.
