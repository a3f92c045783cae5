package static

import (
	"fmt"
	"strings"

	"github.com/leasemap/leasemap/agent/internal/ledger"
	"github.com/leasemap/leasemap/api"
)

// readLabels takes the fields team=, tier=, zone= and version=, and returns the others. All lines of a service share its team and tier.
func (f *file) readLabels(h *ledger.Holder, fields []string) (others []string, _ error) {
	if f.labels[h.Service] == nil {
		f.labels[h.Service] = &api.Labels{}
	}
	service, own := f.labels[h.Service], ledger.Tags{}
	labels := map[string]*string{"team": &service.Team, "tier": &service.Tier, "zone": &own.Zone, "version": &own.Version}
	if key, _, isPair := strings.Cut(h.Service, "="); isPair && labels[key] != nil {
		return nil, fmt.Errorf("a line needs a service before %.60s", h.Service)
	}
	for _, field := range fields {
		key, value, isPair := strings.Cut(field, "=")
		switch label := labels[key]; {
		case label == nil || !isPair:
			others = append(others, field)
		case value == "":
			return nil, fmt.Errorf("%s needs a value of one word", field)
		case *label != "" && *label != value:
			return nil, fmt.Errorf("%s has the %s %.60s here, and %s earlier", h.Service, key, value, *label)
		default:
			if err := api.CheckLabel(key, value); err != nil {
				return nil, err
			}
			*label = value
		}
	}
	h.Tags = own.Share()
	return others, nil
}

// shareLabels gives each holder its service's team and tier, once all lines have been read.
func (f *file) shareLabels() {
	for _, h := range f.holders {
		tags := h.Tags.Value()
		tags.Service, tags.Speaks = *f.labels[h.Service], true
		h.Tags = tags.Share()
	}
}
