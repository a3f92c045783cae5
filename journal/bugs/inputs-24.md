# inputs-24: after a damaged spool file, Close left the source's hold

**Found by** a tester, as inputs-24.

**Showed.** `Close` returned nil, and finality was 75 s behind and growing.

**Cause.** An end waits for every `seq`, and the damaged batch's never came.

**Fix.** A file's name now says which batch it holds, and the loss is sent as an empty batch under that name. If the cluster has the batch itself, nothing was lost, and nothing is marked.

**Cost.** Longer file names, which 0.4.0 still reads. The wait remains for a file that 0.4.0 wrote, and for one that can't be read but is kept for the next start.

**Test.** `TestADamagedFileLeavesNoSeqMissing` in `client`.
