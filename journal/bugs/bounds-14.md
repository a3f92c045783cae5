# bounds-14: a change between final ranges was blamed on late leases

**Found by** a tester, as bounds-14.

**Showed.** A fall from 60 flows to 20 was headed "late leases could still undo these", and lacked `in_settled`, though every window was final.

**Cause.** The fix of [old-12](old-12.md) made chance a second cause of doubt. The texts still named one, and the test for chance also decided `in_settled`.

**Fix.** The command, the map and the docs name both causes. `in_settled` again says only whether the settled windows show the change.

**Cost.** None.

**Test.** `TestADoublingThatChanceCouldGiveIsNotSure` in `internal/query`, which now wants `in_settled`, and the comparison's text in `internal/tools/report`. Both fail without the fix.
