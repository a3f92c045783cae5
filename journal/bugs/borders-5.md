# borders-5: notices about leases stayed in their region

**Found by** a tester, as borders-5.

**Showed.** With `region=east`, and in east's `whois`, an owner that west knew to be in doubt had no warning.

**Cause.** A page had no notices.

**Fix.** Rule 4 of [what a copy carries](../what-a-copy-carries.md). `whois` gives those of the region that has the address.

**Test.** `TestALeaseThatCameTooLateWarnsInEveryRegionThatGoesByIt` in `test/e2e`.
