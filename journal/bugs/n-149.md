# N-149: Envoy's JSON was misread under `omit_empty_values`, or with floats

**Found by** a tester, as N-149.

**Showed.** TCP connections were failed requests, and lines with no backend were lost. A duration of `4.0` was refused (N-153).

**Cause.** A missing member was always taken for a format that lacks it.

**Fix.** A status of 0 with no protocol, method or flag of HTTP's is a connection's. A missing backend is none once some line has had one, or with `UH`. See [the rule for whose error it is](../requests.md#an-error-belongs-to-whoever-made-it).

**Test.** `TestEnvoyGoesByTheResponseFlags`.
