# oncall-10: some empty answers were all-clears

**Found by** a tester, as oncall-10 and oncall-21.

**Showed.** `explain` and `changes` found nothing in open windows, with no warning. `callers` of a service whose first lease was on its way exited with 0 (oncall-21).

**Cause.** Neither view gave `leases_pending`. In the exit code, `unknown_service` cancelled every other warning.

**Fix.** Both warn if they find no flows at all. The exit code ignores only `unknown_service` itself.

**Cost.** A misspelt name exits with 3 in a live range.

**Test.** `TestAPairWithNoFlowsInOpenWindowsHasNoAllClearInAnyView` in `internal/query` and `TestANameWhoseFirstLeaseMayBeOnItsWayIsNoAllClear` in `cmd/leasemap`. Each fails without the fix.
