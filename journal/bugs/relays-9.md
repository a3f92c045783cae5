# relays-9: a tenant that one sender had left out outlasted the retirement of the other

**Found by** a tester, as relays-9. Release 0.6.0 has it.

**Showed.** The tenant kept its address with no end, in final windows.

**Cause.** The listing spared it on the second sender's word, and that one's retirement on the first's.

**Fix.** In a retirement, a source's word does not keep what it has left out. See [what a retirement does](../retirement.md).

**Test.** `TestALeaseThatOneSenderLeftOutEndsWhenTheOtherIsRetiredAsGone` in `internal/leases/control`.
