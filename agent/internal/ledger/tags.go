package ledger

import (
	"encoding/json"
	"unique"

	"github.com/leasemap/leasemap/api"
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
