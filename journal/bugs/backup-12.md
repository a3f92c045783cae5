# backup-12: a `silence` over `mass-silence` had no effect

**Found by** a tester, as backup-12.

**Showed.** With `mass-silence` at 10 s, `settings set silence 4h` succeeded. A probe that was away for 20 s had its backlog put in the late ledger.

**Cause.** A source was passed over at `mass-silence` in any case.

**Fix.** A flow log takes the greater of the two for `mass-silence`. That also covers flags, and clusters that already have such settings, which refusing the change would not. Entries of 0.4.0 replay as they did.

**Cost.** None.

**Test.** `TestASilenceOverMassSilenceHoldsWindowsForAllOfIt` in `flowlog`.
