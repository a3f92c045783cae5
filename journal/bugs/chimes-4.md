# chimes-4: a page went though its victim was not served

**Found by** a tester, as chimes-4. No release had the fix that caused it.

[That fix was undone](gongs-3.md). The script `chimes/not-moved.py` in `test/known` must pass.
