package outage

import "slices"

// DNSPort is that of lookups.
const DNSPort = 53

// linkLookups has a failing resolver explain the errors for which its victim found no backend, since a proxy may find backends by name.
func linkLookups(outages []Ranked, link func(cause, effect int)) {
	for cause := range outages {
		for _, v := range outages[cause].Victims {
			if !v.Relay || !slices.Contains(v.Ports, DNSPort) {
				continue
			}
			for effect := range outages {
				if o := &outages[effect]; o.Region == v.Region && o.foundNoBackendAt(v.Caller) && v.failsDuring(o) {
					link(cause, effect)
				}
			}
		}
	}
}

// foundNoBackendAt reports whether all of an outage's errors are so, though its service is not known to be unready.
func (r *Ranked) foundNoBackendAt(middlebox string) bool {
	return r.Kind == Errors && !r.Unready && len(r.Victims) > 0 &&
		!slices.ContainsFunc(r.Victims, func(v Victim) bool { return v.RejectedAt != middlebox || v.Upstream == 0 })
}
