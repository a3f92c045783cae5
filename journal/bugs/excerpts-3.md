# excerpts-3: a node's calls that were left out had windows with no notice

**Found by** a tester, as excerpts-3.

**Showed.** Five final windows lacked a call, with no warning.

**Cause.** A loss spanned only the flows that were kept.

**Fix.** It spans the capture's events, and those of the captures after it that it is read with.

**Test.** `TestWitnessesCoverTheCallsThatAreNotCounted`.
