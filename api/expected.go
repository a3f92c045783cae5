package api

import (
	"cmp"
	"net/netip"
	"time"
)

// MaxExpectedProbes is the most probes that one lease request may announce.
const MaxExpectedProbes = 50_000

// An ExpectedProbe announces a flow source, so that windows wait for it before its first request.
// It is safe to repeat: only a later Since announces another run.
type ExpectedProbe struct {
	Source string `json:"source"`
	// Since is when the probe was due to start. Earlier windows don't wait for it.
	Since time.Time `json:"since,omitzero"`
	// Address is one of its machine's own. If the probe never reports, the end of that address's lease shows that the machine is gone.
	Address netip.Addr `json:"address,omitzero"`
	// Withdrawn takes back the source's announcements up to Since, as those runs report under another name.
	Withdrawn bool `json:"withdrawn,omitempty"`
	// Zone is where the probe's machine is. Warnings count the probes that are behind or silent by zone.
	Zone string `json:"zone,omitempty"`
}

// Check reports what is wrong with the announcement's form.
func (p ExpectedProbe) Check() error {
	err := cmp.Or(CheckName("source", p.Source), CheckName("zone", cmp.Or(p.Zone, "none")), checkOptionalTime("since", p.Since))
	if err == nil && p.Address.IsValid() {
		err = checkAddress("address", p.Address)
	}
	return err
}
