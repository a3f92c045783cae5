# steady-2: "Nothing was imported", with finality held

**Found by** a tester, as steady-2, from a failure of `TestNothingIsLostAtAClusterThatIsReplacedAndPutBack`.

**Showed.** A cluster was replaced and put back while an import started over. The command said that nothing was imported, though its first attempt held finality.

**Cause.** A second replacement was a bare error, and each attempt had its own name.

**Fix.** Both attempts share one name, and a second replacement is `Unfinished`.

**Test.** `TestAnImportIsUnfinishedAtAClusterThatIsPutBackAsItStartsOver` forces both orders.
