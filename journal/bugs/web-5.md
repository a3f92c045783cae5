# web-5: a pasted log line was looked up at the wrong instant

**Found by** a tester, as web-5.

**Showed.** `3:43:45 PM`, `EST`, `-05` and dates such as `06.01.2027` were read as other times.

**Cause.** The search took the first time that it knew, and ignored what stood around it.

**Fix.** It reads AM and PM, offsets of whole hours and `Jan 6, 2027`. It refuses a zone's name and a date that it can't read, and says how to write the time.

**Cost.** Those lines need editing.

**Test.** `TestThePageNamesTheRightParty` in `internal/serve/web`, which fails without the fix.
