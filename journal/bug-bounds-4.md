# bounds-4: importing all captures after each rotation is refused

**Found by** a tester, as bounds-4.

**Showed.** `import 1.json`, then `import 1.json 2.json`, which share a window and no connection, was refused.

**Cause.** As bounds-1.

**Fix.** As bounds-1.

Left: if a connection is in both files in one window, the second command is still refused, since that flow would count twice.

**Cost.** None beyond bounds-1.

**Test.** `TestCapturesThatShareNoConnectionCountOnceInAnyCompany`.
