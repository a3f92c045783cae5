# fuzz-1: two inputs that the fuzzers found

**Found by** two tests, `FuzzEntry` and `FuzzQuery`.

**Showed.** A control entry that is both a first-version tick and something else panicked. A probe's query with an empty third list did not encode back to itself. No release writes either.

**Cause.** Planning took the tick to have been applied. The list is optional, and so had two forms.

**Fix.** Planning needs logs, and the empty form is refused.

**Cost.** None.

**Test.** The inputs in the corpora of `FuzzEntry` and `FuzzQuery`.
