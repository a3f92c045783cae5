# steady-4: a probe that never came stopped a page

**Found by** a tester, as steady-4, at 0.6.0. It was legs-4 again.

**Showed.** After a probe that never reported was retired, a gateway that had given up on its backend paged nobody.

**Cause.** The judge took "never reported" for "stopped at an unknown time".

**Fix.** The work after 0.6.0 already tells them apart, in `noteStoppedProbes`.

**Test.** `TestARetiredProbeExcusesASilentGatewayOnlyIfItEverReported` retires it before any window is judged, and again afterwards.
