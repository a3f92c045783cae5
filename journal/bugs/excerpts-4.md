# excerpts-4: an excerpt of a capture counted twice

**Found by** a tester, as excerpts-4.

**Showed.** 1,400 flows were counted of 1,200.

**Cause.** In the window of the cut, flows have later times, which proved them new.

**Fix.** In a capture's first window, only a new pair of ends is proof.

**Cost.** A capture of one window that an imported file covers may need `--distinct`.

**Test.** `TestAnExcerptOfACaptureIsRefused`.
