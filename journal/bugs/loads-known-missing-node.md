# loads-known-missing-node: a capture that lacked a node gave an all-clear

**Found by** a reading, and shown by a tester as loads-known-missing-node.

**Showed.** A caller was missing with no warning.

**Cause.** A capture of a quiet cluster and a filtered capture of a busy one can have the very same events, so no reader can tell them apart.

**Fix.** From [the work that was set aside](../set-aside.md): a capture's windows get `probe_blind`, unless the user states with `--unfiltered` that it has every node and no filter. Comparing the nodes that its endpoints name was rejected, since that misses filters. A backend that may have been replaced makes a Service's rejections uncertain, and no longer pages the former one.

**Cost.** Commands that import whole captures need the flag, or their answers warn.

**Test.** `TestACaptureIsNoAllClearUnlessItIsSaidToBeUnfiltered` in `internal/tools/importer`, and the case "perhaps switched" in `internal/tools/records/captures_test.go`.
