package outage

import "slices"

// DNSPort is that of lookups.
const DNSPort = 53

// linkLookups has a resolver that fails most of a victim's lookups explain the errors for which that found no backend, since a proxy may find backends by name.
func linkLookups(outages []Ranked, link func(cause, effect int)) {
	for cause := range outages {
		for _, v := range outages[cause].Victims {
			if !v.Relay || !slices.Contains(v.Ports, DNSPort) || 2*v.Recent.Bad <= v.Recent.Calls {
				continue
			}
			for effect := range outages {
				if o := &outages[effect]; o.Region == v.Region && o.foundNoBackendAt(v.Caller) && v.failsThroughout(o) {
					link(cause, effect)
				}
			}
		}
	}
}

// failsThroughout reports whether a victim's calls went wrong up to an outage's last errors. A proxy that lacks a name goes on asking for it.
func (v *Victim) failsThroughout(o *Ranked) bool {
	const lookupLasts = 3 // nginx waits 30 s for an answer.
	return !slices.ContainsFunc(o.Victims, func(w Victim) bool { return max(w.LastBad, w.Until) > max(v.LastBad, v.Until)+lookupLasts })
}

// foundNoBackendAt reports whether all of an outage's errors are so, though its service is not known to be unready.
func (r *Ranked) foundNoBackendAt(middlebox string) bool {
	return r.Kind == Errors && !r.Unready && len(r.Victims) > 0 &&
		!slices.ContainsFunc(r.Victims, func(v Victim) bool { return v.RejectedAt != middlebox || v.Upstream == 0 })
}
