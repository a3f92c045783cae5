# oncall-12: a cascade's victim was healthy if it also called the root

**Found by** a tester, as oncall-12.

**Showed.** Its one good direct call was listed, and its failing path was not.

**Cause.** A confirmed direct call stayed against any longer path.

**Fix.** A confirmed path that is failing or hit replaces one with no trouble.

**Cost.** Such a direct caller is ranked at a greater depth.

**Test.** `TestAGoodDirectCallHidesNoTroubleFurtherOut` in `internal/query`, which fails without the fix.
