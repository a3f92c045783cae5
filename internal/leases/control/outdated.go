package control

import "github.com/leasemap/leasemap/api"

// A sender of release 0.4.1 asks now and then which addresses it must acquire again, and gets no answer. Its
// progress would vouch for leases that it has failed to renew, so its other requests are refused too.

// ErrOutdated is the refusal of such a sender.
var ErrOutdated = api.Errorf(api.CodeInvalid, "claims that yield have replaced ask_vacant and ask_ranges; send those, or upgrade the agent")

// A sender is known by its run and its instance, of which it may name only one.
type sender struct{ Run, Instance string }

// EncodeOutdated returns the entry that says so of a request's sender, or nil if that has no name.
func EncodeOutdated(r *api.LeaseRequest) []byte {
	if r.Run == "" && r.Instance == "" {
		return nil
	}
	return entry{Leases: &leaseRequest{Source: r.Source, Run: r.Run, Instance: r.Instance, Outdated: true}}.encode()
}

// checkOutdated learns from such an entry, and refuses its sender's requests but for those of epochs.
func (c *core) checkOutdated(r *leaseRequest) *api.Error {
	i, known := c.findSource(r.Source)
	switch from := (sender{r.Run, r.Instance}); {
	case r.Outdated && known:
		c.Sources[i].Outdated = from
	case r.Outdated:
	case !known || r.inEpoch() || from == sender{} || from != c.Sources[i].Outdated:
		return nil
	default:
		return api.Errorf(api.CodeInvalid, "this sender has used ask_vacant or ask_ranges, which claims that yield have replaced; upgrade the agent, "+
			"or do without them under a new run or instance, or after source %q is declared again or retired", r.Source)
	}
	return ErrOutdated
}
