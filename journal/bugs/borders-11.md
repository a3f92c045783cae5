# borders-11: calls to another region's unowned addresses raised no `unattributed_share`

**Found by** a tester, as borders-11.

**Showed.** With 75% of all flows going to one, the answer had no warning.

**Cause.** Those addresses have an id for each region, and the stored totals count only the one for all.

**Fix.** A region reads the calls to those ids as it makes its share, and all questions about a busy range share that reading. Counting them in the stored totals would change history files, and leave the old ones wrong. Calls from such addresses are not added: their own region counts them if it has probes, and finding them would read every hop.

**Test.** `TestCallsToAnotherRegionsUnownedAddressesCountAsUnattributed` in `test/e2e`.
