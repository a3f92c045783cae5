package node

import (
	"encoding/json"
	"net/netip"
	"time"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/base/address"
	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/internal/cluster/platform"
	"github.com/leasemap/leasemap/internal/cluster/replica"
	"github.com/leasemap/leasemap/internal/ingest/announce"
)

const (
	// methodAnnounce is the call to control's leader that carries an api.AnnounceRequest.
	methodAnnounce = 254
	// tendBoardEvery is the time between looks for expired announcements and departed probes.
	tendBoardEvery = 2 * time.Second
	// epochBits keeps an epoch within what every JSON reader holds exactly.
	epochBits = 53
)

type announceResult struct {
	Answer  api.AnnounceResponse
	Refusal *api.Error
}

// Announce takes a probe's announcements, and answers with the news of the others'.
func (n *Node) Announce(req api.AnnounceRequest, done func(api.AnnounceResponse, *api.Error)) {
	if refusal := req.Check(); refusal != nil {
		done(api.AnnounceResponse{}, refusal)
		return
	}
	body, err := json.Marshal(req)
	if err != nil {
		done(api.AnnounceResponse{}, api.Errorf(api.CodeInvalid, "%v", err))
		return
	}
	n.Host().Call(controlGroup, replica.Leader, methodAnnounce, body, stepTimeout, func(body []byte, err error) {
		var result announceResult
		if err == nil {
			err = json.Unmarshal(body, &result)
		}
		if err != nil {
			result.Refusal = refusalFor(err)
		}
		done(result.Answer, result.Refusal)
	})
}

// withBoard gives control's leader the board of announcements, since that is the one node
// that all others can find.
func (n *Node) withBoard(build func(*replica.Group) replica.Machine) func(*replica.Group) replica.Machine {
	return func(g *replica.Group) replica.Machine { return &boardHost{Machine: build(g), n: n} }
}

type boardHost struct {
	replica.Machine
	n *Node
	// desk is nil until a probe asks, and again once this node stops leading.
	desk *desk
}

func (h *boardHost) Serve(method uint8, request []byte, reply func([]byte, error)) {
	if method != methodAnnounce {
		h.Machine.Serve(method, request, reply)
		return
	}
	if h.desk == nil {
		h.desk = &desk{n: h.n, lane: h.n.env.NewLane("announcements"), board: announce.NewBoard(h.n.env.Random() >> (64 - epochBits))}
		h.desk.lane.Do(h.desk.tend)
	}
	d := h.desk
	d.lane.Do(func() { reply(d.exchange(request)) })
}

func (h *boardHost) Lead(leading bool) {
	h.closeDesk()
	h.Machine.Lead(leading)
}

func (h *boardHost) Close() {
	h.closeDesk()
	h.Machine.Close()
}

func (h *boardHost) closeDesk() {
	if h.desk != nil {
		h.desk.lane.Close()
		h.desk = nil
	}
}

// A desk runs a board on a lane of its own, so that probes never hold up leases.
type desk struct {
	n     *Node
	lane  platform.Lane
	board *announce.Board
}

func (d *desk) exchange(body []byte) ([]byte, error) {
	var req api.AnnounceRequest
	if err := json.Unmarshal(body, &req); err != nil {
		return nil, err
	}
	now, known := d.n.Host().Clock()
	if !known {
		return nil, replica.ErrUnavailable
	}
	answer, refusal := d.board.Exchange(req, now)
	return json.Marshal(announceResult{answer, refusal})
}

func (d *desk) tend() {
	d.lane.After(tendBoardEvery, d.tend)
	now, known := d.n.Host().Clock()
	if !known {
		return
	}
	d.board.Expire(now)
	for _, source := range d.board.Departed(d.owner, now) {
		d.n.ChangeSource(api.SourceChange{Name: source, Kind: api.FlowSource, Action: api.Retire}, func(refusal *api.Error) {
			if refusal != nil && (refusal.Code == api.CodeOverloaded || refusal.Code == api.CodeUnavailable) {
				return // The next look tries again.
			}
			d.n.env.Log().Info("a probe's machine is gone, so its source is retired", "source", source)
			d.lane.Do(func() { d.board.Dismiss(source, now) })
		})
	}
}

// owner is a announce.Owner. It reads no disk, and so knows nothing of times long past.
func (d *desk) owner(network string, ip netip.Prefix, at time.Time) hop.Party {
	view, table, t := d.n.View(), d.n.Leases(), hop.At(at)
	if view == nil || table == nil || t < table.Horizon() {
		return 0
	}
	spans, err := table.Spans(nil, address.FromPrefix(table.Network(network), ip), view.Position, t, t+1)
	if err != nil || len(spans) == 0 {
		return 0
	}
	return spans[0].Party
}
