# Scheduled backups to object storage

A trial as a new user found that a backup needed the admin token and a local file, that `s3://` failed, and that nothing took backups on a schedule or noticed their absence.

## Where the SDK goes

Empty programs that import `net/http` and some of `gocloud.dev/blob` 0.51's drivers were built in turn, stripped, from one empty cache on two cores. Each was measured once, at load averages of 37 to 152.

| Drivers | CPU-seconds added to a cold build | Program | Resident at start |
|---|---|---|---|
| None | | 3.5 MB | 4 MB |
| Files | 40 | 11.6 MB | 11 MB |
| And S3 | 78 | 22.1 MB | 15 MB |
| And Azure | 123 | 31.5 MB | 19 MB |
| And Google | 203 | 52.8 MB | 38 MB |

- **In `leasemap`,** S3 alone would take 39 s of the five minutes that the tests have on two cores. A schedule in the nodes would also give each the keys that delete its backups.
- **In `leasemap-agent`,** every probe would carry it, within a limit of 128 MiB.
- **A third program** in the agent's module costs neither, and was chosen. It has 26 MB. The price is that a restore takes two commands.

Only S3's driver is linked. The other clouds' would add 125 CPU-seconds to each of CI's seven builds, and no test would run them. The driver for files does not sync, so a power cut after old backups were deleted could leave none.

## The rules

**An object gets a backup's name only when it is whole.** The archive is checked as it streams, and the upload sees the end of its input only if the check passes. S3 commits an object at once or not at all, so no marker or rename is needed. Cancelling the context is the library's documented way to abort, but the S3 driver then uses that same context to delete the parts, and leaves them. So the upload's reader fails instead. That is safe only with this driver: `Bucket.Upload` closes, and so commits, the file driver's partial write.

**A backup is deleted only after a later one of the same cluster has been read back.** The first plan kept the newest in the folder. But if all disks are lost, Kubernetes founds an empty cluster at the same addresses, whose backups would push out the only ones worth having. Two regions in one folder would also take each other's backups for their own. So names have the cluster's ID, and the download is pinned to it. The token learns the ID from a path of its own, since `/v1/routing` tells more than it needs. The cost is that a lost cluster's backups stay until somebody deletes them.

**The bucket is the only state.** A CronJob was the other way, but a job that has ended can't be scraped, and its alerts would exist only in Kubernetes. A metric in the nodes would say that a download ended, and not that the store has it. The schedule reports the newest backup that it has read back. One alert follows that backup's age, and another the schedule's absence, so neither needs a failure to be reported. A failed upload is a timestamp, because a counter that is 1 at its first scrape shows no increase.

**An upload leaves a marker until it has finished.** That timestamp was at first only in memory. So a schedule that was killed or evicted in an upload, and then did well, raised no alert. Now an empty object is written before each upload and deleted after it. A marker that is older than a whole backup, and has none of its own, is reported, and deleted a round later. Listing unfinished multipart uploads was the other way, but it misses archives under 16 MiB, and needs a further permission. Reporting every marker at once alerted on each `take` that runs beside the schedule. So did an upload that a later one overtook, until uploads wrote their marker again each minute. One is now reported only after the schedule has seen it unchanged for three, which needs no trust in the store's clock, and delays the alert by a round.

**A download may pause for five minutes.** Parts that share a slow link end together, and the download stands still meanwhile. The node and the client each allowed a minute, so at 0.6 MB/s a backup of 109 MB failed in each of three tries. One part at a time passed there, but failed at 0.375 MB/s, since the SDK first reads two parts ahead, and took 1.7 to 2.1 s on loopback against 1.5. A spool on disk would suit any link, but needs room for a whole backup. So the client now counts only the time that it waits for the node, and the node waits longer.

## Measured

One run used three nodes with TLS, a backup token, 50,000 flows a second and SeaweedFS 4.18, at a load average of about 200. The schedule took a backup each second, and was killed 20 times at random. All 50 checks of the backups that were listed after those kills passed. It then carried on through the death of a node and of the store. A backup of 21 MB was restored from the bucket, and its 257,100 edges equalled the original's.

A synthetic archive of 629 MB was written and read back over loopback in 3.9 s, at a peak of 111 MiB. No larger one was tried, and no other store.

## When a marker is cut

A schedule first remembered since when it had seen each marker unchanged, so one that restarted each round never reported a cut upload.
Comparing the marker's time with the schedule's clock needs no memory, but trusts two clocks. Now a round takes a backup that the store dates three renewals after the marker as proof.
Without one, it watches the marker for that long, after its other work. A `take` by hand does not wait.
