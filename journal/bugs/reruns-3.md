# reruns-3: a file still counts twice with a further `--local` range (wrong answer)

**Found by** a tester, as reruns-3.

**Showed.** **Promise:** the changelog, and importing.md, "Local ranges are no part of a fingerprint". Plain use: a forgotten range is added. **Got:** 200 flows of 100, both exit 0, if the new range has the ends of the four sampled flows. 2 of 2. **7dcf193 and 0.4.0:** both have it.

**Cause.** `networkOf` (overlap.go) gives "" before and "east" after, so samples and sketch differ.

**Fix.** A mark also has the fingerprints that its four flows would have in the shared network. A file is refused, short of `--distinct`, if it has one of them with a source port, or all four, and only one of the two files puts such a flow in a network. That covers a range more, a range less, and a forgotten `--network`.

Not taken: asking the sketch about both fingerprints. Hardly any flow would be proved new.

Left: an excerpt that has none of the four flows, and comes with other ranges, passes as new.

**Cost.** A mark's name is 43 characters longer. One more pass over each file where networks are in use.

**Test.** `TestAFileWithALocalRangeMoreOrLessIsRefused`.

**Since 0.5.0** [imports have feeds](../import-feeds.md). A file that shares time with an earlier import of its feed and network is known again or refused, with no sample, sketch or mark. That replaces the fix above, and what it left.
