package client

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"time"

	"github.com/leasemap/leasemap/api"
)

// A ClaimSource sends the claims of one source. It is not safe for concurrent use.
//
// Call Open whenever IsOpen is false, and then Send all the source's claims. After that, Send
// only those that change. Windows settle only as the source states progress, so call Send every
// few seconds even with no claims, and Close when there will be no more.
type ClaimSource struct {
	// Scope and Instance go in each request. Set them before Open.
	Scope    api.Scope
	Instance string
	// Probes and Services go in each request of an epoch while they are set.
	Probes   []api.ExpectedProbe
	Services []api.ServiceLabels
	// Relist, Unwatched and Unreported go in each request of an epoch, until one is taken. See [api.LeaseRequest].
	Relist     bool
	Unwatched  api.Period
	Unreported []api.Unreported
	// Forgotten is for a program that keeps each claim until a progress past its end is acknowledged. See [api.LeaseRequest].
	// If it is zero, a cluster that lacks some of this ClaimSource's progress is told that any claim that has ended may be missing.
	Forgotten api.Period
	// Resumes promises that the claims of a Send that fails during a resync are sent again before any progress is stated.
	// The resync then goes on, and need not begin again. It also promises that the program answers for its own restarts, by its
	// record or with Unwatched. Otherwise ranges and claims that yield have no owner in its scope during a restart.
	Resumes bool
	// SharesScope is as for a LeaseSource.
	SharesScope bool

	client *Client
	name   string
	// run names the Open that has yet to be answered, so that all tries at it open one epoch.
	run string
	// epoch is 0 while none is open, and revision counts the epoch's requests.
	epoch, revision uint64
	// resync says that the epoch has yet to state progress.
	resync bool
	// acknowledged runs from the first progress that any cluster has taken to the last. lacking says that this epoch's had less.
	acknowledged api.Period
	lacking      bool
	chunks       chunking
	leased       standingScope
}

// NewClaimSource returns the sender for a source of claims.
func (c *Client) NewClaimSource(name string) *ClaimSource {
	return &ClaimSource{client: c, name: name}
}

// IsOpen reports whether the source has an epoch. It loses that when Send or Close fails with
// api.CodeStaleEpoch: the source was retired or opened elsewhere, or the cluster was restored or is another.
// It also does when a Send fails during the resync, whose end would otherwise end the claims that are missing.
func (s *ClaimSource) IsOpen() bool { return s.epoch != 0 }

// Open begins an epoch, and with it a resync. Settling waits until Send states progress, which ends the
// resync. What the source said before, and has not sent again by then, is sure only up to the answer's Progress.
func (s *ClaimSource) Open(ctx context.Context) (api.LeaseResponse, error) {
	if s.epoch, s.revision = 0, 0; s.run == "" {
		s.run = rand.Text()[:16]
	}
	answer, err := s.client.SendLeases(ctx, api.LeaseRequest{
		Source: s.name, Instance: s.Instance, Open: true, Run: s.run, Fresh: !s.Resumes && s.acknowledged.IsZero(), Clock: time.Now(), Scope: s.Scope, LeaseScope: s.leased.scope,
	})
	s.leased.known = false // A repeat of an opening may have stated another.
	if err == nil || api.CodeOf(err) == api.CodeStaleEpoch {
		s.epoch, s.run, s.resync = answer.Epoch, "", true
		s.lacking = answer.Progress.Before(s.acknowledged.Until)
	}
	return answer, err
}

// Send sends any number of claims, and of events on readiness. It then states that the source has
// sent all that it knows of the time before completeBefore, unless that is zero. After an error, some
// of them may have been taken: send them all again, as they stand by then.
func (s *ClaimSource) Send(ctx context.Context, claims []api.Claim, events []api.Event, completeBefore time.Time) (api.LeaseResponse, error) {
	var lateClaims, lateEvents []api.TooLate
	for sent := 0; ; {
		size := s.chunks.size()
		req := api.LeaseRequest{Claims: chunkAt(claims, sent, size), Events: chunkAt(events, sent, size)}
		done := sent+size >= max(len(claims), len(events))
		if done {
			req.CompleteBefore = completeBefore
		}
		answer, err := s.post(ctx, req)
		if errors.Is(err, errTooSlow) {
			continue
		}
		lateClaims, lateEvents = appendShifted(lateClaims, answer.TooLateClaims, sent), appendShifted(lateEvents, answer.TooLate, sent)
		if sent += size; err != nil || done {
			if err != nil && s.resync && !s.Resumes {
				s.epoch = 0
			}
			s.resync = s.resync && (err != nil || completeBefore.IsZero())
			answer.TooLateClaims, answer.TooLate = lateClaims, lateEvents
			return answer, err
		}
	}
}

// Close ends the epoch, its resync, and the source's hold on the watermarks. The claims that it has sent stand.
func (s *ClaimSource) Close(ctx context.Context) error {
	_, err := s.post(ctx, api.LeaseRequest{Last: true})
	if err == nil {
		s.epoch = 0
	}
	return err
}

func (s *ClaimSource) post(ctx context.Context, req api.LeaseRequest) (api.LeaseResponse, error) {
	if !s.IsOpen() {
		return api.LeaseResponse{}, api.Errorf(api.CodeStaleEpoch, "source %q has no epoch; call Open, and send all its claims", s.name)
	}
	s.revision++
	req.Source, req.Scope, req.Instance, req.Clock = s.name, s.Scope, s.Instance, time.Now()
	req.Epoch, req.Revision, req.Probes, req.LeaseScope = s.epoch, s.revision, s.Probes, s.leased.due()
	req.Services, req.Relist, req.Unwatched, req.Unreported = s.Services, s.Relist, s.Unwatched, s.Unreported
	if s.resync && (req.Last || !req.CompleteBefore.IsZero()) {
		req.Forgotten = s.forgotten(&req)
	}
	answer, err := s.client.sendLeases(ctx, req, &s.chunks)
	if err == nil {
		s.Relist, s.Unwatched, s.Unreported, s.acknowledged = false, api.Period{}, nil, extended(s.acknowledged, req.CompleteBefore)
		s.leased.hear(&req, &answer)
	}
	if api.CodeOf(err) == api.CodeStaleEpoch {
		s.epoch = 0
	}
	return answer, err
}

func (s *ClaimSource) forgotten(req *api.LeaseRequest) api.Period {
	if s.Forgotten.IsZero() && s.lacking {
		return extended(extended(s.acknowledged, req.CompleteBefore), req.Clock)
	}
	return s.Forgotten
}

// extended returns a period that reaches a time, and begins there if it was zero.
func extended(p api.Period, to time.Time) api.Period {
	if to.After(p.Until) {
		return api.Period{From: cmp.Or(p.From, to), Until: to}
	}
	return p
}

func chunkAt[T any](all []T, first, size int) []T {
	return all[min(first, len(all)):min(first+size, len(all))]
}

// appendShifted appends the verdicts on a chunk, with indexes into the whole list.
func appendShifted(dst, verdicts []api.TooLate, first int) []api.TooLate {
	for _, v := range verdicts {
		v.Index += first
		dst = append(dst, v)
	}
	return dst
}
