package control

import (
	"slices"
	"time"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/base/codec"
)

// It takes ticks for one of two instances to lapse, but none are of use while both go on. With no room
// for their entries, nodes tell the leader whom they hear, and it stops the ticks while that is both.

// MethodContest is the call that takes the result of EncodeContest to control's leader.
const MethodContest = 2

type contestCall struct {
	_                struct{} `cbor:",toarray"`
	Source, Instance string
}

// EncodeContest returns what the leader must be told of a request, or nil. It is safe from any goroutine.
func (m *Machine) EncodeContest(req *api.LeaseRequest) []byte {
	if req.Instance == "" || m.Ration() == Unrationed || !m.View().isContested(req.Source) {
		return nil
	}
	return codec.Append(nil, contestCall{Source: req.Source, Instance: req.Instance})
}

func (v *View) contested() bool {
	return slices.ContainsFunc(v.LeaseSources, func(s api.Source) bool { return s.Contested })
}

func (v *View) isContested(name string) bool {
	i := v.leaseSource(name)
	return i >= 0 && v.LeaseSources[i].Contested
}

// A contest has the last two instances that the leader was told of, by its own uptime.
type contest struct{ last, other instance }

func (l *leader) hearContest(request []byte) error {
	var call contestCall
	if err := codec.Decode(request, &call); err != nil {
		return err
	}
	c := l.contests[call.Source]
	if c.last.Name != call.Instance {
		c.other = c.last
	}
	c.last = instance{Name: call.Instance, HeardAt: l.m.config.Env.Uptime()}
	l.contests[call.Source] = c
	return nil
}

// deadlocked reports whether two instances of some source are both still at work.
func (l *leader) deadlocked(now time.Duration) bool {
	for name, c := range l.contests {
		if !c.last.live(now) {
			delete(l.contests, name)
		} else if c.other.live(now) && l.m.View().isContested(name) {
			return true
		}
	}
	return false
}
