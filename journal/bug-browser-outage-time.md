# browser-outage-time: the timed browser story missed its 15 s

**Found by** a run of CI, as browser-outage-time.

**Showed.** At 6aa8a734 and a load of 210, the first sign of the outage was seen after 15.6 s.

**Cause.** It is put down to a starved browser, which is not proved. By itself, at a load of 160, that sign took 2.7 to 3.9 s in three runs, and the last 11.8 to 12.5 s. At d19930d4 they took 2.6 to 4.2 s and 11.0 to 11.6 s.

**Fix.** The story runs before the package's ten other browsers start. Its limit and its flows are unchanged.

**Cost.** The package takes about half a minute longer.

**Test.** `TestAnOutageShowsInTime` in `internal/serve/web`.
