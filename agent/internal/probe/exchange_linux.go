package probe

import (
	"context"
	"time"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/base/wait"
)

const (
	// The cluster is asked for news each askEvery. A change here is announced, and one
	// of the machine's network is read, within changeEvery.
	askEvery    = time.Second
	changeEvery = 100 * time.Millisecond
	askTimeout  = 5 * time.Second
)

// keepAnnouncing exchanges announcements with the cluster until ctx ends.
func (p *Probe) keepAnnouncing(ctx context.Context, board Board) {
	var (
		asked         time.Time
		more, failing bool
	)
	for first := true; first || wait.For(ctx, changeEvery); first = false {
		p.mu.Lock()
		unposted := p.peers.posted != p.peers.version
		p.mu.Unlock()
		if time.Since(asked) < askEvery && (failing || !unposted && !more) {
			continue
		}
		asked = time.Now()
		answer, err := p.announce(ctx, board)
		if err != nil && !failing && ctx.Err() == nil {
			p.Log.Warn("can't hear from the other probes; going by what they last said", "reason", err)
		}
		more, failing = answer.More, err != nil
	}
}

func (p *Probe) announce(ctx context.Context, board Board) (api.AnnounceResponse, error) {
	ctx, cancel := context.WithTimeout(ctx, askTimeout)
	defer cancel()
	p.mu.Lock()
	request, asked := p.peers.request(), time.Now()
	p.mu.Unlock()
	answer, err := board(ctx, request)
	if err != nil {
		return api.AnnounceResponse{}, err
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	p.peers.hear(answer, asked)
	return answer, nil
}

// keepSurveying follows the machine's links and routes until ctx ends.
func (p *Probe) keepSurveying(ctx context.Context) {
	for failing := false; ctx.Err() == nil; {
		if !p.survey.changed(changeEvery) && !failing {
			continue
		}
		m, err := p.survey.read()
		if err != nil && !failing {
			p.Log.Warn("can't read this machine's routes; going by the last ones", "reason", err)
		}
		failing = err != nil
		if err == nil {
			p.mu.Lock()
			p.peers.setMachine(m, time.Now())
			p.mu.Unlock()
		}
	}
}
