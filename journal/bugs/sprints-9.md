# sprints-9: a dependency's much later death took a dead service's page

**Found by** a tester, as sprints-9.

**Showed.** cache failed 4% as api died by itself. When cache died 20 minutes later, it explained api.

**Cause.** The fix of [klaxons-12](klaxons-12.md) took any earlier rise of a cause.

**Fix.** Only one to the share that pages counts.

**Test.** `TestACauseThatWasMildAsAnOutageBeganTakesNoPageFromItLater` in `internal/outage`.
