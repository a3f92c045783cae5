package api

import (
	"cmp"
	"errors"
	"fmt"
	"net/netip"
	"time"
)

const (
	// MaxRequests is the most requests in one batch.
	MaxRequests = 50_000
	// MaxRequestSpan is how far back the owners of a request's ends are checked. The ends of one that
	// may have begun earlier are unattributed, since the leases of its start may have been forgotten.
	MaxRequestSpan = time.Hour
	// MaxRequestSeconds bounds a request's Seconds and PrecisionSeconds, at some thirty years.
	MaxRequestSeconds = 1e9
	// MaxStatus is the greatest HTTP status.
	MaxStatus = 999
)

// A Request is a line of an access log: the client Src called a backend through the middlebox Dst.
// It counts in the window in which it ended, and is in no total of flows.
type Request struct {
	// Time is when it ended.
	Time time.Time `json:"time"`
	// Src has the address :: if the log hides the client. No range owns that.
	Src netip.AddrPort `json:"src"`
	Dst netip.AddrPort `json:"dst"`
	// Backend is that of the last attempt. Without one, the request ended at Dst.
	Backend netip.AddrPort `json:"backend,omitzero"`
	// Status is the HTTP status, or 0 if there was no reply. That, or 500 and more, is an error.
	Status uint16 `json:"status"`
	// Upstream names the group of backends that the middlebox chose from. It is kept as a 32-bit
	// hash, unless it is such a number already.
	Upstream string `json:"upstream,omitempty"`
	// Sidecar says that the middlebox is part of the client, and Dst is only the address that the client called.
	Sidecar bool `json:"sidecar,omitempty"`
	// Interrupted says that its reply broke off after a good status, and that the log does not show whether the client left or the
	// backend failed. It is no error, and answers warn of it.
	Interrupted bool `json:"interrupted,omitempty"`
	// Stalled says that it stands for an open connection to Backend whose data goes unanswered, and that both ends last spoke Seconds
	// before Time. It is then no request, but a failed witness if each end has had one owner since, and otherwise nothing.
	Stalled bool `json:"stalled,omitempty"`
	// SilentSeconds is for a request that Backend did not answer. It says how long before the request's start that address last did.
	// If the address has changed hands since, and within the last hour, the request counts as one with no backend.
	SilentSeconds uint32 `json:"silent_seconds,omitempty"`
	// The request began Seconds before Time, and both times may be off by up to PrecisionSeconds. An
	// end is unattributed if its owner changed in between.
	Seconds          float64 `json:"seconds,omitempty"`
	PrecisionSeconds float64 `json:"precision_seconds,omitempty"`
}

// Check returns why the request can't be stored.
func (r Request) Check() error {
	err := cmp.Or(checkTime("time", r.Time), checkAddress("src", r.Src.Addr()), checkAddress("dst", r.Dst.Addr()), checkOptionalLabel("upstream", r.Upstream))
	inRange := func(seconds float64) bool { return seconds >= 0 && seconds <= MaxRequestSeconds }
	switch {
	case err != nil:
		return err
	case r.Status > MaxStatus:
		return fmt.Errorf("status %d is over %d", r.Status, MaxStatus)
	case !inRange(r.Seconds) || !inRange(r.PrecisionSeconds):
		return fmt.Errorf("seconds and precision_seconds must be from 0 to %d", int(MaxRequestSeconds))
	case !r.Backend.IsValid() && (r.Stalled || r.SilentSeconds > 0):
		return errors.New("stalled and silent_seconds need a backend")
	case r.Backend.Addr().IsUnspecified():
		return errors.New("backend is no address; leave it out if there was none")
	case r.Backend.IsValid():
		return checkAddress("backend", r.Backend.Addr())
	}
	return nil
}

func (r *FlowRequest) checkRequests() *Error {
	switch {
	case len(r.Requests) > MaxRequests:
		return Errorf(CodeTooLarge, "%d requests in one batch; the limit is %d", len(r.Requests), MaxRequests)
	case len(r.Requests) > 0 && len(r.Flows) > 0:
		return Errorf(CodeInvalid, "a batch has flows or requests, and not both")
	}
	return checkRecords(nil, "requests", r.Requests)
}

// Logged counts the lines of access logs that show a row. It is zero if no log does, and then only
// the row's connections are seen, and not its errors.
type Logged struct {
	Requests int64 `json:"requests,omitempty"`
	// Errors is the part of Requests that had a status of 500 or more, or no reply.
	Errors int64 `json:"errors,omitempty"`
}

// Plus returns the sum of l and m.
func (l Logged) Plus(m Logged) Logged {
	return Logged{l.Requests + m.Requests, l.Errors + m.Errors}
}
