# gongs-3: a page stayed after a failover, and hid its victim's own

**Found by** a tester, as gongs-3. The rules of [No page is lost](../lost-pages.md) brought it.

**Showed.** A caller was moved from a broken gateway to another. The service paged 13 minutes later, and was named as the cause when that caller died.

**Cause.** Only a path's own good calls eased it, and the old path had none.

**Fix.** Once all who failed by a silent path are served by ways that they did not have before, each such call makes up for a bad one. They must make a quarter of their earlier calls, so that a check is no failover. The outage stays as a warning for the idle hour.

**Left.** The page stays if the caller had the other way before, since it may have backed off from one that it still needs. It also stays while the old path has failing calls, such as its gateway's health checks, or while its probe may be missing.

**Test.** `TestAPageGoesOnceItsVictimIsServedByANewWay` in `internal/outage`.
