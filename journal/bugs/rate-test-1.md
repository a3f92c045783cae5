# rate-test-1: the browser test of a row's present rate raced the page's load

**Found by** a test, `TestReadingAndHandling`, at 00d83d3c, on two cores that other work shared.

**Showed.** `200 flows a second for 20 s read as ["16.9?" "13.7"]`. The story took 17 s.

**Cause.** It sent flows up to the present, and then opened the page. The rate rightly falls once the flows end, so a slow load read a low one.

**Fix.** The page is open before the flows are sent, and shows them at its next refresh. The bounds are the same.

**Cost.** Up to 2 s of the test's time.

**Test.** The same test.
