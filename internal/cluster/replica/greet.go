package replica

import (
	"time"

	"github.com/leasemap/leasemap/internal/base/codec"
	"github.com/leasemap/leasemap/internal/cluster/health"
	"github.com/leasemap/leasemap/internal/cluster/roster"
)

// greetTimeout lets a far peer's answer be measured. No greeting waits for the last one's.
const greetTimeout = 3 * time.Second

// A greeting is the one request that a node always answers, with no leader or quorum,
// and even while it waits for its own check. That is what lets all restart together.
type greeting struct {
	View      uint64       `cbor:"1,keyasint"` // One more than the Index of the sender's view, or 0.
	Urgent    bool         `cbor:"2,keyasint,omitempty"`
	Positions bool         `cbor:"3,keyasint,omitempty"`
	Join      *roster.Join `cbor:"4,keyasint,omitempty"`
	Fence     *fenceOrder  `cbor:"5,keyasint,omitempty"`
}

// A welcome answers a greeting.
type welcome struct {
	Member    roster.Member   `cbor:"1,keyasint"`
	Founding  bool            `cbor:"2,keyasint,omitempty"`
	Clock     int64           `cbor:"3,keyasint"`           // The node's own, in Unix nanoseconds.
	Cluster   int64           `cbor:"4,keyasint,omitempty"` // The cluster's clock, if it knows.
	View      *roster.View    `cbor:"5,keyasint,omitempty"` // If it is newer than the greeting's.
	Positions []groupPosition `cbor:"6,keyasint,omitempty"`
	Fence     *fenceOrder     `cbor:"7,keyasint,omitempty"` // The sender's last that is saved here.
	Health    health.Report   `cbor:"8,keyasint"`
}

// A groupPosition is how far a store has come in a group, synced or not.
type groupPosition struct {
	Group GroupID
	Term  uint64
	Last  position
}

func (h *Host) member() roster.Member {
	return roster.Member{Name: h.cfg.Name, PeerAddr: h.cfg.PeerAddr, ClientAddr: h.cfg.ClientAddr, Zone: h.cfg.Zone, Store: h.store.id}
}

// greet sends a greeting, and learns what it can from the welcome. Done gets nil if
// none came, and is not called if the store was retired meanwhile.
func (h *Host) greet(to *peer, addr string, g greeting, done func(*welcome)) {
	if h.view != nil {
		g.View = h.view.Index + 1
	}
	g.Urgent = h.stage != running
	if h.stage == running && h.fencing.out == 0 {
		g.Fence = &h.fencing.order
	}
	store, sent := h.store, h.env.Uptime()
	h.ask(to, addr, request{service: serviceGreet, body: codec.Append(nil, g)}, sent+greetTimeout, func(r reply) {
		body, err := r.result()
		w := new(welcome)
		if err != nil || codec.Decode(body, w) != nil {
			w = nil
		} else {
			from := h.peer(w.Member.Store)
			from.health = peerHealth{w.Health, h.env.Uptime() - sent, h.now}
			h.noteClock(from, w, sent)
			if w.View != nil && h.store == store && h.mayJoin(w.View, addr) {
				h.learn(w.View)
			}
		}
		if h.store == store && h.stage != retiring {
			done(w)
		}
	})
}

// ping greets a peer, at most a few times a second.
func (h *Host) ping(p *peer) {
	if p.pingedAt == 0 || h.now-p.pingedAt >= second/3 {
		p.pingedAt = h.now
		h.greet(p, p.addr, greeting{}, func(*welcome) {})
	}
}

func (h *Host) serveGreeting(from *peer, body []byte) ([]byte, error) {
	var g greeting
	if err := codec.Decode(body, &g); err != nil {
		return nil, err
	}
	w := welcome{Member: h.member(), Founding: h.cfg.Create && h.view == nil, Clock: h.env.Now().UnixNano(), Health: h.gauge.judge.Report()}
	if now, ok := h.Clock(); ok {
		w.Cluster = now.UnixNano()
	}
	// A running node gets each view from the roster's log, unless it has lost touch.
	if h.view != nil && g.View <= h.view.Index && (g.Urgent || h.now-h.viewAt > second) {
		w.View = h.view
	}
	if g.Positions {
		w.Positions = h.positions()
	}
	if g.Fence != nil {
		h.keepFence(from, *g.Fence)
	}
	if g.Positions || g.Fence != nil {
		w.Fence = &from.fence.saved
	}
	if g.Join != nil && h.stage == running && h.view.CanJoin(*g.Join) == nil {
		h.command(roster.Command{Join: g.Join}, func(error) {})
	}
	return codec.Append(nil, w), nil
}
