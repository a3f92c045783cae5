# crews-8: a node took a certificate that its peers had to refuse

**Found by** a tester, as crews-8.

**Showed.** With certificates for servers only, every node reloaded them and lost its links.

**Cause.** A certificate was checked only for serving, though a node also calls with it.

**Fix.** It is checked for both, so the node keeps its old one and says so.

**Cost.** None.

**Test.** `TestACertificateForServersOnlyIsNotTaken` in `internal/serve/access`.
