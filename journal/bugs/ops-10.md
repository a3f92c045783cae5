# ops-10: an import that was interrupted before the upgrade loses its hold

**Found by** a tester, as ops-10.

**Showed.** A window was final with 480,000 of 3,000,000 flows, and the rest were late.

**Cause.** A source became an import's only with a request under the new rules.

**Fix.** Stored ones do where the new rules begin, unless they have been passed over.

**Cost.** None.

**Test.** `TestAnImportThatWasInterruptedBeforeTheUpgradeIsAwaited`.
