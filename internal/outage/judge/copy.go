package judge

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/leasemap/leasemap/internal/base/codec"
	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/internal/cluster/replica"
	"github.com/leasemap/leasemap/internal/outage"
)

// A reply has volumes up to pageBytes, and at least one.
const pageBytes = 2 << 20

// A viewRequest asks for a view, less the recent records if they have that serial, and the volumes up to Through.
type viewRequest struct {
	Need
	Serial  uint64
	Through hop.Window
}

// A viewReply says that volumes start after Before. With More, it lacks some, and the recent records.
type viewReply struct {
	Header  header
	Before  hop.Window
	Volumes []*volume       `cbor:",omitempty"`
	More    bool            `cbor:",omitempty"`
	Recent  []outage.Record `cbor:",omitempty"`
}

// A copier gets views from another node. It belongs to the quick executor.
type copier struct {
	// volumes are the same on every replica, so they outlast a change of source.
	volumes []*volume
	last    View
	calling bool
	// sent is the last reply that had a view's recent records. Those may take a second to encode, and every other node wants the same.
	sent struct {
		serial  uint64
		through hop.Window
		data    []byte
	}
}

// copy asks for a view, unless a call is under way. That node decides how long to wait, so its reply ends the wait of all who were there.
func (s *Stage) copy(need Need) {
	c := &s.copier
	s.mu.Lock()
	target, own, served := s.target, s.own != nil, slices.Clone(s.waiters)
	s.mu.Unlock()
	if c.calling || own {
		return
	}
	req := viewRequest{Need: need, Serial: c.last.Serial}
	for _, w := range served {
		req.Need = req.and(w.need)
	}
	if len(c.volumes) > 0 {
		req.Through = c.volumes[len(c.volumes)-1].End
	}
	c.calling = true
	s.cluster.Call(target, codec.Append(nil, req), func(data []byte, err error) {
		s.quick.Do(func() {
			var r viewReply
			if err = cmp.Or(err, codec.Decode(data, &r)); err == nil {
				err = unpack(r.Volumes...)
			}
			if err != nil {
				s.quick.After(leastRest, func() {
					c.calling = false
					s.seekMore()
				})
				return
			}
			if c.calling, c.volumes = false, slices.Concat(after(c.volumes, r.Before), r.Volumes); r.More {
				s.copy(need)
				return
			}
			if s.standby.copiedAt.Store(int64(s.env.Uptime())); r.Header.Serial != c.last.Serial {
				c.last.recent = r.Recent
			}
			c.last.header, c.last.volumes = r.Header, c.volumes[:len(c.volumes)-len(after(c.volumes, r.Header.Based))]
			s.offer(new(c.last), nil)
			s.release(func(w *waiter) bool { return slices.Contains(served, w) })
			s.seekMore()
		})
	})
}

var errNoView = fmt.Errorf("%w: this node has yet to judge", replica.ErrUnavailable)

// serve answers another node's copy. Only a node that judges does, so that no call goes round in a circle.
func (s *Stage) serve(request []byte, reply func([]byte, error)) {
	var req viewRequest
	err := codec.Decode(request, &req)
	s.mu.Lock()
	if s.own == nil {
		err = errNoView
	}
	s.mu.Unlock()
	if err != nil {
		reply(nil, err)
		return
	}
	s.Outages(req.Need, func(v *View) {
		if v == nil {
			reply(nil, errNoView)
		} else {
			s.quick.Do(func() { reply(s.copier.encodeReply(v, req), nil) })
		}
	})
}

func (c *copier) encodeReply(v *View, req viewRequest) []byte {
	if req.Serial == v.Serial {
		return codec.Append(nil, v.replyTo(req))
	}
	if sent := &c.sent; sent.data == nil || sent.serial != v.Serial || sent.through != req.Through {
		sent.serial, sent.through, sent.data = v.Serial, req.Through, codec.Append(nil, v.replyTo(req))
	}
	return c.sent.data
}

func (v *View) replyTo(req viewRequest) viewReply {
	r, bytes := viewReply{Header: v.header, Before: v.Based}, 0
	if len(v.volumes) > 0 {
		r.Before = v.volumes[0].End - 1
	}
	for _, volume := range after(v.volumes, req.Through) {
		if r.More = bytes >= pageBytes; r.More {
			return r
		}
		r.Volumes, bytes = append(r.Volumes, volume), bytes+len(volume.Packed)
	}
	if req.Serial != v.Serial {
		r.Recent = v.recent
	}
	return r
}
