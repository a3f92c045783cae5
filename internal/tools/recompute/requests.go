package recompute

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"time"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"github.com/leasemap/leasemap/api"
)

// A takenRequest is the body of a request of an epoch that a cluster has acknowledged.
type takenRequest struct {
	api.LeaseRequest
	// SettledBefore is the effective_from of its claims, if any was too late.
	SettledBefore time.Time `json:"settled_before"`
}

// ReadClaims adds a series of JSON bodies of requests of epochs, in the order in which they were acknowledged.
func (m *Map) ReadClaims(r io.Reader) error {
	in := json.NewDecoder(transform.NewReader(r, unicode.BOMOverride(unicode.UTF8.NewDecoder())))
	progress, listing := map[string]time.Time{}, map[string]bool{}
	for n := 1; ; n++ {
		var req takenRequest
		err := in.Decode(&req)
		if errors.Is(err, io.EOF) {
			return nil
		}
		if err = cmp.Or(err, req.check(progress[req.Source], listing[req.Source])); err != nil {
			return fmt.Errorf("request %d: %w", n, err)
		}
		if req.Open {
			listing[req.Source] = true
			m.OpenEpoch(req.Source)
		}
		for _, c := range req.Claims {
			m.AddClaimFrom(req.Source, req.Scope, c, req.SettledBefore)
		}
		if listing[req.Source] && req.endsListing() {
			listing[req.Source] = false
			m.EndListing(req.Source, progress[req.Source], req.Clock, req.SettledBefore)
		}
		progress[req.Source] = later(progress[req.Source], req.CompleteBefore)
	}
}

func (r *takenRequest) endsListing() bool { return r.Last || !r.CompleteBefore.IsZero() }

func (r *takenRequest) check(progress time.Time, listing bool) error {
	switch refusal := r.Check(); {
	case refusal != nil:
		return refusal
	case !r.InEpoch():
		return errors.New("it has neither open nor epoch; give files of events without --claims")
	case (listing || r.Open) && r.endsListing() && !progress.IsZero() && r.Clock.IsZero():
		return errors.New("it ends a listing, so it needs the clock at which it was sent")
	}
	return nil
}
