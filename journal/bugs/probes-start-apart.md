# probes-start-apart: the script `k-26/open` failed once on a busy machine

**Found by** CI's step `fixed`, at a load of 150. Its output was not kept.

**Tried.** 24 runs at a load of 40 to 70 passed, and so did five whose probes were stopped again and again for up to 0.3 to 2.5 s. With one of the three probes started 6 s late, three runs of three failed. The edge was right in each, and had `probe_blind`.

**Cause.** The connection is busy as the probes start. The first then leave calls to one that is not yet running, or learn late that a port is forwarded, and rightly say so. They judge that up to 31 s later, and take the present for blind for 15 s more, which reached the script's windows. That the failure in CI had this cause is inferred.

**Fix.** The script reads when its probes began. If they were over 0.5 s apart, it checks windows from 50 s after the last.

**Left.** The notice on those later windows is needless. An audit could leave the present alone when the missing probe has since begun.
