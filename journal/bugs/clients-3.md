# clients-3: a commented CSV row was imported

**Found by** a tester, as clients-3.

**Showed.** The row `# search-1,search,10.0.0.1,…` leased the address to `search`, so the final caller was wrong.

**Cause.** A line was tested for being a comment only after it had failed as a record.

**Fix.** Comments are told on the raw line, before it is parsed, so a quote in one does no harm either. A record that may have been meant as a comment, such as `#cart-1,…`, is refused.

**Cost.** A first column whose values start with `#` gets the file refused.

**Test.** `TestACommentedRowIsNeverARecord` in `internal/tools/records`, which fails without the fix.
