# pods-11: a probe that restarted in its pod was not awaited

**Found by** a tester, as pods-11.

**Showed.** After a node's reboot its probe could not reach the map for 135 s. Windows became final without it and with no notice.

**Cause.** The Kubernetes source dated a probe's announcement by its pod's creation, and the earlier run had ended since.

**Fix.** The date is that of the latest start of a running container, if that is later.

**Cost.** A restart of another container in a probe's pod announces a run too. That matters only if the probe ends within `silence` of it.

**Test.** `TestAProbeIsAnnouncedAgainAsItRestartsInItsPod` in `agent/internal/kube`.
