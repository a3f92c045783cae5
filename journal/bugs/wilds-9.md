# wilds-9: ingress-nginx's mirrored requests counted as the client's own

**Found by** a tester, as wilds-9.

**Showed.** 260 good requests counted as 520, with 200 errors.

**Cause.** A subrequest has a line like any other, but for its length of 0.

**Fix.** Such a line is left out, with a remark. See [the rule for whose error it is](../requests.md#an-error-belongs-to-whoever-made-it).

**Test.** `TestNginxBlamesTheServerThatMadeTheStatus`.
