# reruns-4: 0.4.0's unfinished import of a capture with a slow handshake is not finished by the same command (hang)

**Found by** a tester, as reruns-4.

**Showed.** **Promise:** "Run the same command again to finish it". Takes an interruption, an upgrade, and one handshake of 3 s. **Got:** interrupted among the events, the rerun exits 0, and the old lease and flow holds stay. Nothing becomes final until they are retired. 2 of 2. **7dcf193 and 0.4.0:** pass. A regression. **

**Cause.** the feeds-18 fix changes the capture's ID, and so the former name that `surveyEvents` looks for. The journal foresees only a refusal. **Fix:** compute the former ID too; at least name any other unfinished import on exit. **Script:** `upgrade-hung-handshake.py`; with `AMONG=flows` it is interrupted among the flows, and the rerun is refused while all holds stay (2 of 2; 7dcf193 passes; 0.4.0 not run).

**Fix.** None has been tried.

**Cost.** None.

**Test.** Its script in `test/known`, which is expected to fail.
