# excerpts-5: an excerpt of several logs counts twice if it comes with them

**Found by** a tester, as excerpts-5.

**Showed.** 200 flows were counted of 100, with no source ports.

**Cause.** Files of one command were compared only in pairs.

**Fix.** A file is refused if the command's other files, between them, have its four samples to a fraction of a second.

If some of the logs are only in the cluster, the rule of [files-3](files-3.md) refuses it.

**Still open** with whole seconds, if all are in one command. With whole seconds, the logs of servers that share their callers have each other's rows by chance, so the same rule would refuse sound commands.

**Test.** `TestAnExcerptOfTwoFilesIsRefusedBesideThem`. The rest is `test/known/excerpts/excerpt-fuzz.py`, which is expected to fail.

**Since 0.5.0** [imports have feeds](../import-feeds.md). That decision says what became of this bug, and Go tests have replaced its script.
