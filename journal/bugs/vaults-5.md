# vaults-5: replacing a leaked authority could switch to another leaked key

**Found by** a tester, as vaults-5.

**Showed.** `creds` leaked after an `add-ca`. The runbook's three steps then made the leaked `ca.next.key` the only authority, and said nothing.

**Cause.** `add-ca` is safe to repeat, so it keeps a key that it has made.

**Fix.** It says when it has made no new key, and what to do after a leak. So does the runbook. A new key at each run was rejected: a repeat would drop the one that clients have been given.

**Cost.** None. Such a leak takes two replacements.

**Test.** `TestAddCASaysWhenItMakesNoNewKey` in `cmd/leasemap`.
