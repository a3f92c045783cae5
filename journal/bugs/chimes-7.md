# chimes-7: checks of a routed port hid a gateway that refused its only caller

**Found by** a tester, as chimes-7. No release had the fix that caused it.

[That fix was undone](gongs-4.md). The script `chimes/checked-port.py` in `test/known` must pass.
