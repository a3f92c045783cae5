# reruns-4: 0.4.0's unfinished import of a capture with a slow handshake is not finished by the same command (hang)

**Found by** a tester, as reruns-4.

**Showed.** **Promise:** "Run the same command again to finish it". Takes an interruption, an upgrade, and one handshake of 3 s. **Got:** interrupted among the events, the rerun exits 0, and the old lease and flow holds stay. Nothing becomes final until they are retired. 2 of 2. **7dcf193 and 0.4.0:** pass. A regression.

**Cause.** the feeds-18 fix changes the capture's ID, and so the former name that `surveyEvents` looks for. The journal foresees only a refusal.

**Fix.** **Open.** Two were considered and not built. Computing the former ID takes all of 0.4.0's Hubble reader, since NAT and socket events are read otherwise now too. The old lease hold's name can prove that it had these events and one unknown file, but not that the file is this capture, and ending another file's hold would lose its flows as in [reruns-1](reruns-1.md).

Finish imports before upgrading, or retire the sources that `leasemap sources` lists.

**Test.** Its script in `test/known`, which is expected to fail.

**Since 0.5.0** [imports have feeds](../import-feeds.md). That decision says what became of this bug, and Go tests have replaced its script.

What is left is the refusal, once some flows are in, since nothing says which. It is now [the rule](../import-holds-back.md) for every such import.

In one run of CI the script could not tell, because the old import ended before it was interrupted.
