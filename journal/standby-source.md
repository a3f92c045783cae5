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

## The standby watches

At first the standby did nothing until its turn, and then listed as a source with a lost directory does. But an orphan's name, a Service's last backends and the time at which an outside
endpoint came are in no list. So a takeover changed owners ([deeds-14](bugs/deeds-14.md)), forgot a dead service ([deeds-10](bugs/deeds-10.md)) and withdrew its page ([bugles-16](bugs/bugles-16.md)).

| Option | Why not, or why |
|---|---|
| Read the last claims back from the map | A lease source may not read, and the map lacks what has happened since the first copy died |
| Have the map keep what a listing leaves out | It can't tell what was forgotten from what has ended |
| **The standby keeps a state of its own, and sends nothing** | It has all that the first copy would, and the 90 s are no gap. It doubles the source's memory and its watches |

That state keeps 5 minutes of the past. At a takeover its claims get new IDs from the map's progress on. If that is older, as after a restore, it starts afresh.

A first try began the state at the standby's own start. A first copy that died 20 s later had a progress from before then, and the whole state was thrown away. It now begins as a lost one would, 5 minutes back.

The fleet of `test/known/pods/fleet-under-faults.py` was played with two takeovers in 6 minutes, and a restart of the standby, once with each build. Neither gave a wrong owner or a range's name.
Before, 3,502 of 23,330 flows had their right edge, and now 12,077 of 23,699.

## What is left

A standby knows nothing from before its own first start.

The static source has no account at the API server. The Hubble follower can't take turns: with an earlier directory it would replay events that the other copy has counted.
