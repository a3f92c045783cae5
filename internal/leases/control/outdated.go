package control

import "github.com/leasemap/leasemap/api"

// A sender of release 0.4.1 asks now and then which addresses it must acquire again, and gets no answer. Its
// progress would vouch for leases that it has failed to renew, so all the rest of that run is refused too.

// ErrOutdated is the refusal of such a sender.
var ErrOutdated = api.Errorf(api.CodeInvalid, "claims that yield have replaced ask_vacant and ask_ranges; send those, or upgrade the agent")

// EncodeOutdated returns the entry that says so of a run.
func EncodeOutdated(source, run string) []byte {
	return entry{Leases: &leaseRequest{Source: source, Run: run, Refused: ErrOutdated.Message}}.encode()
}

// checkOutdated learns from such an entry, and refuses the requests of its run.
func (c *core) checkOutdated(r *leaseRequest) *api.Error {
	i, known := c.findSource(r.Source)
	if !known || r.Run == "" {
		return nil
	}
	if r.Refused != "" { // No other refusal names a run.
		c.Sources[i].OutdatedRun = r.Run
	}
	if c.Sources[i].OutdatedRun == r.Run && !r.inEpoch() {
		return ErrOutdated
	}
	return nil
}
