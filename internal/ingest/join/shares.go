package join

import (
	"cmp"
	"slices"
	"strconv"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/base/address"
	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/internal/leases/lease"
)

// maxShares ends a breakdown, at about 1 MB of reply. It also bounds the holders that it keeps.
const maxShares = 20_000

// A ShareKey names one end's workload, label, port or address.
type ShareKey struct {
	// Callee says that it is the flows' destination.
	Callee bool
	// Key and Name are as in an api.Share, and Network is an address's.
	Key, Name, Network string
}

// A Share is the flows with one key.
type Share struct {
	_ struct{} `cbor:",toarray"`
	ShareKey
	Flows, Failed int64
	// Last is the time of the newest.
	Last hop.Time
}

// Shares break the flows that a search has found down.
type Shares struct {
	// List has a key once for each log.
	List          []Share
	Flows, Failed int64
	// First and Last are the times of the oldest and the newest flow.
	First, Last hop.Time

	places  map[ShareKey]int
	holders map[address.Address]lease.Holder
}

// Add adds another log's shares.
func (s *Shares) Add(more *Shares) {
	s.List, s.Flows, s.Failed = append(s.List, more.List...), s.Flows+more.Flows, s.Failed+more.Failed
	s.First, s.Last = min(cmp.Or(s.First, more.First), cmp.Or(more.First, s.First)), max(s.Last, more.Last)
}

func (s *Shares) full() bool { return max(len(s.List), len(s.holders)) >= maxShares }

// share adds a flow at both its ends.
func (s *Shares) share(leases Leases, by api.By, f *Sample) error {
	if s.places == nil {
		s.places, s.holders = map[ShareKey]int{}, map[address.Address]lease.Holder{}
	}
	at, failed := hop.Time(f.Flow.Time), int64(oneIf(f.Flow.Failed))
	keys := []ShareKey{{Network: f.SrcNetwork}, {Callee: true, Network: f.DstNetwork}}
	for e, ip := range [...]address.IP{address.IP(f.Flow.Src), address.IP(f.Flow.Dst)} {
		k := &keys[e]
		switch by {
		case api.ByAddress:
			k.Key = ip.Netip().String()
		case api.ByPort:
			k.Key, k.Network = strconv.Itoa(int(f.Flow.DstPort)), ""
		default:
			h, err := s.holder(leases, address.Address{IP: ip, Network: leases.Network(k.Network)}, at)
			if err != nil {
				return err
			}
			k.Network = ""
			k.Key, k.Name = labelOf(&h, by)
		}
	}
	for _, k := range slices.DeleteFunc(keys, func(k ShareKey) bool { return by == api.ByPort && !k.Callee }) {
		i, found := s.places[k]
		if !found {
			i, s.List = len(s.List), append(s.List, Share{ShareKey: k})
			s.places[k] = i
		}
		share := &s.List[i]
		share.Flows, share.Failed, share.Last = share.Flows+1, share.Failed+failed, max(share.Last, at)
	}
	s.Add(&Shares{Flows: 1, Failed: failed, First: at, Last: at})
	return nil
}

func (s *Shares) holder(leases Leases, a address.Address, at hop.Time) (h lease.Holder, err error) {
	if h = s.holders[a]; at < h.From || at >= h.Until {
		if h, err = leases.Holder(a, at); err == nil {
			s.holders[a] = h
		}
	}
	return h, err
}

func labelOf(h *lease.Holder, by api.By) (key, name string) {
	switch by {
	case api.ByNode:
		return h.Node, ""
	case api.ByZone:
		return h.Zone, ""
	case api.ByVersion:
		return h.Version, ""
	default:
		return h.Workload, h.Name
	}
}
