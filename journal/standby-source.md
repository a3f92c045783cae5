# A lease source that outlives its zone

## The problem

The chart ran the Kubernetes lease source as one pod with a `ReadWriteOnce` volume. A zonal volume can't leave its zone, so the map survived a zone's loss and had no leases until the zone came back. This was found by reading the chart against Kubernetes' documents.

## Options

Only the last was built.

| Option | Why not, or why |
|---|---|
| No volume | The pod could go anywhere, after the 5 minutes that eviction takes. But every upgrade would lose the watch's cursor, and mark its time as not watched. A drain also refuses a pod with an `emptyDir` |
| Two copies, and the map's refusal of a second directory as the election | That refusal raises `rival_lease_source`, which is there to show a mistake |
| Two copies with client-go's `leaderelection` | The holder stops when it can't renew, so each outage of the API server would end the source, and might move it to the copy that has no history |
| **Two copies, each with a volume, and a Lease that moves only after 90 s of looks that found it unrenewed** | A restart and an outage of the API server move nothing. The copy that takes over has a lost or an earlier directory, which the source already handles |

The 90 s lie between the minute for which the map refuses another directory and the 3 minutes after which it passes a source over.

## What is left

The static source has no account at the API server. The Hubble follower can't take turns: with an earlier directory it would replay events that the other copy has counted.
