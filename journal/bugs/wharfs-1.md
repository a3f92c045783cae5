# wharfs-1: setting `--cluster` in the manual's order stopped finality

**Found by** a tester, as wharfs-1.

**Showed.** The probes were restarted with the setting, and then the lease source. Each old name was declared again, and never reported.

**Cause.** The source names a pod's probe by its own `--cluster`, so it announced the new pods under the old names.

**Fix.** A probe keeps its `--cluster` in its directory. When that has changed, it sends its spool, and then ends an empty run under the former name.

**Cost.** One small file, and a few requests at such a start. If the directory was lost too, the old name must be retired.

**Test.** `TestProbeWithANewClusterEndsTheNameThatItIsStillAnnouncedAs` in `agent/cmd/leasemap-agent`.
