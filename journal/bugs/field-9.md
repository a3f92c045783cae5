# field-9: a Job that is named by a commit was charged to the Deployment

**Found by** a tester, as field-9.

**Showed.** The pod `web-3fa91c0-b7n5m` was a caller named `web`. The DaemonSets `cache-4567` and `cache-5678` were one service.

**Cause.** Any 7 hexadecimal digits, or 4 of a hash's characters, passed for a template's hash.

**Fix.** A hash has at least 6 characters of Kubernetes' own alphabet, and a CronJob's suffix only decimal digits.

**Cost.** About one hash in 40,000 is shorter, by arithmetic, and its pods then keep it in their name unless Hubble gives the workload.

**Test.** `TestAPodsNameLosesOnlyWhatKubernetesAdds` in `internal/tools/records`.
