# field-10: each pod of an Indexed CronJob was a service of its own

**Found by** a tester, as field-10.

**Showed.** Three runs were six services.

**Cause.** No pattern had both an index and a random part.

**Fix.** A CronJob's suffix may be followed by an index. A plain Indexed Job's name can't be told from a DaemonSet's that ends in a number, so it keeps its index unless Hubble gives the workload.

**Cost.** None.

**Test.** `TestAPodsNameLosesOnlyWhatKubernetesAdds` in `internal/tools/records`.
