# wilds-11: a space in an Istio route's name lost all its lines

**Found by** a tester, as wilds-11.

**Showed.** None of 1,200 requests counted.

**Cause.** The last field is not quoted, and had to be one word.

**Fix.** It takes the rest of the line. See [the rule for whose error it is](../requests.md#an-error-belongs-to-whoever-made-it).

**Test.** `TestLines`.
