# views-10: the search read a host's name as AM, and a number as an offset

**Found by** a tester, as views-10.

**Showed.** `14:00:00 am-prod-3` was 02:00. It came with the fix of [web-5](web-5.md), which also still dropped dates before some separators.

**Cause.** The new forms were too loose.

**Fix.** AM and PM stand alone, and an offset of whole hours follows with no space. More dates, `GMT+2` and `p.m.` are refused.

**Cost.** None.

**Test.** Cases of `TestThePageNamesTheRightParty` in `internal/serve/web`, which fail without the fix.
