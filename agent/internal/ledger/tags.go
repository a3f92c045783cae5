package ledger

import (
	"encoding/json"
	"slices"
	"unique"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/base/hop"
)

// Tags are the labels that a holder has in common with many others.
type Tags struct {
	Zone    string `json:"zone,omitempty"`
	Version string `json:"version,omitempty"`
	// Service has the labels of its service, as it has them. They count only if it Speaks for that.
	Service api.Labels `json:"-"`
	Speaks  bool       `json:"-"`
}

// SharedTags take one word, however many holders have the same. The zero value has the zero Tags.
type SharedTags struct{ handle unique.Handle[Tags] }

// Share returns the one copy of the tags.
func (t Tags) Share() SharedTags {
	if t == (Tags{}) {
		return SharedTags{}
	}
	return SharedTags{unique.Make(t)}
}

// Value undoes Share.
func (s SharedTags) Value() Tags {
	if s == (SharedTags{}) {
		return Tags{}
	}
	return s.handle.Value()
}

// In returns the tags with another zone.
func (s SharedTags) In(zone string) SharedTags {
	t := s.Value()
	if t.Zone == zone {
		return s
	}
	t.Zone = zone
	return t.Share()
}

// MarshalJSON implements [json.Marshaler].
func (s SharedTags) MarshalJSON() ([]byte, error) { return json.Marshal(s.Value()) }

// UnmarshalJSON implements [json.Unmarshaler].
func (s *SharedTags) UnmarshalJSON(data []byte) error {
	var t Tags
	err := json.Unmarshal(data, &t)
	*s = t.Share()
	return err
}

// claimedTags returns those for a tenancy that has had some. It keeps its zone if its machine is deleted first.
func (h *Holder) claimedTags(had SharedTags) SharedTags {
	is, was := h.Tags.Value(), had.Value()
	if is.Zone == "" && h.Node != "" {
		is.Zone = was.Zone
	}
	if is.Zone == was.Zone && is.Version == was.Version {
		return had
	}
	return Tags{Zone: is.Zone, Version: is.Version}.Share()
}

// and returns the zone and the version that two have in common.
func (s SharedTags) and(other SharedTags) SharedTags {
	a, b := s.Value(), other.Value()
	var both Tags
	if a.Zone == b.Zone {
		both.Zone = a.Zone
	}
	if a.Version == b.Version {
		both.Version = a.Version
	}
	return both.Share()
}

// Invariant: a claim has only the labels that held for all its time, whichever of its service's workloads had the address.

// eitherWorkload stands for several of one service.
const eitherWorkload = "either"

// A labelling says how a claim's labels differ from those that its tenancy has now.
type labelling struct {
	// Tags count only if it is Tagged.
	Tags   SharedTags `json:"tags,omitzero"`
	Tagged bool       `json:"tagged,omitempty"`
	// Either says that another workload of the service may have had the address.
	Either bool `json:"either,omitempty"`
}

func (l labelling) tagsOr(present SharedTags) SharedTags {
	if l.Tagged {
		return l.Tags
	}
	return present
}

// formerTags are those that a tenancy had up to a time.
type formerTags struct {
	Until hop.Time   `json:"until"`
	Tags  SharedTags `json:"tags,omitzero"`
}

func (t *tenancy) labellingAt(at hop.Time) labelling {
	for _, f := range t.Former {
		if at < f.Until {
			return labelling{Tags: f.Tags, Tagged: true}
		}
	}
	return labelling{}
}

// labellingOf returns that of the tenancy which owns the address at a time.
func (ts tenancies) labellingOf(t *tenancy, at hop.Time) labelling {
	l := t.labellingAt(at)
	for _, rival := range ts {
		isPeer := rival.Workload != t.Workload && rival.Owner == t.Owner && rival.Basis == Assigned && t.Basis == Assigned && !rival.Machine && !t.Machine
		if isPeer && t.mayHaveLostTo(rival, at) {
			l = labelling{Tags: l.tagsOr(t.Tags).and(rival.labellingAt(at).tagsOr(rival.Tags)), Tagged: true, Either: true}
		}
	}
	return l
}

// retag gives t the tags that h has now. They have changed at some time since the last snapshot. Only a zone that had yet to be known is dated back.
func (r *round) retag(t *tenancy, h *Holder, tags SharedTags) {
	if was, is := t.Tags.Value(), tags.Value(); was.Version != is.Version || was.Zone != "" && was.Zone != is.Zone {
		t.Former = append(slices.DeleteFunc(t.Former, func(f formerTags) bool { return f.Until <= r.Complete }),
			formerTags{r.lastSeen(h), t.Tags}, formerTags{r.now, t.Tags.and(tags)})
		for i := range t.Claims {
			c := &t.Claims[i]
			c.Tags, c.Tagged = c.tagsOr(t.Tags), true
		}
	}
	t.Tags = tags
}
