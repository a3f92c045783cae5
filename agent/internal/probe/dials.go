package probe

import (
	"maps"
	"net/netip"
	"sync"
	"time"
)

const (
	// A dial's SYN comes within dialWithin of it. The probe may read that rememberDials later.
	dialWithin    = 3 * time.Second
	rememberDials = 10 * time.Minute
)

// OwnDials remembers this process's attempts to reach the cluster, so that an outage of
// the map is not drawn as every machine's failed calls. It is safe for concurrent use.
type OwnDials struct {
	mu     sync.Mutex
	dials  map[ownDial]time.Time
	pruned time.Time
	// nodes has every socket that was dialled.
	nodes memory[netip.AddrPort]
}

type ownDial struct {
	port uint16
	to   netip.AddrPort
}

func (o *OwnDials) add(d ownDial) {
	o.mu.Lock()
	defer o.mu.Unlock()
	now := time.Now()
	if o.dials == nil {
		o.dials = map[ownDial]time.Time{}
	}
	if now.Sub(o.pruned) > rememberDials {
		maps.DeleteFunc(o.dials, func(_ ownDial, at time.Time) bool { return at.Before(o.pruned) })
		o.pruned = now
	}
	o.dials[d] = now
	o.nodes.add(d.to)
}

// failed reports whether c is one of them, and failed.
func (o *OwnDials) failed(c *call) bool {
	if o == nil || !c.failed || c.link != 0 || c.protocol != protoTCP {
		return false
	}
	o.mu.Lock()
	defer o.mu.Unlock()
	at, found := o.dials[ownDial{c.opener.Port(), c.dialled}]
	return found && c.time().Sub(at).Abs() < dialWithin
}

// reachesCluster reports whether a call is from this machine to one of the cluster's nodes.
func (o *OwnDials) reachesCluster(c *call) bool {
	if o == nil || c.link != 0 {
		return false
	}
	o.mu.Lock()
	defer o.mu.Unlock()
	return o.nodes.has(c.dialled)
}
