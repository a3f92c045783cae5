package ledger

import (
	"encoding/json"
	"errors"
	"io/fs"
	"net/netip"
	"os"
	"time"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/base/hop"
)

// Releases 0.1.0 and 0.2.0 kept their leases in headerFile, and their progress in this.
const progressFileV1 = "progress.json"

type leasesV1 struct {
	Source string `json:"source"`
	State  struct {
		Leases  map[string][]leaseV1 `json:"leases"`
		Routes  []storedRoute        `json:"routes"`
		Pending []api.Event          `json:"pending"`
	} `json:"state"`
}

type leaseV1 struct {
	Owner
	Address netip.Addr `json:"address"`
	State   string     `json:"state"`
	Since   time.Time  `json:"since"`
}

type progressV1 struct {
	Source string `json:"source"`
	State  struct {
		Known    time.Time `json:"known"`
		Complete time.Time `json:"complete_before"`
	} `json:"state"`
}

// loadVersion1 returns the book of an older directory. Its leases lack their basis and
// labels, so the first round acquires each of them once more.
func (s *store) loadVersion1(data []byte) (*book, error) {
	var leases leasesV1
	if json.Unmarshal(data, &leases) != nil || leases.Source == "" {
		return nil, damaged(s.path(headerFile))
	}
	var progress progressV1
	data, err := os.ReadFile(s.path(progressFileV1))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	} else if err == nil && json.Unmarshal(data, &progress) != nil {
		return nil, damaged(s.path(progressFileV1))
	}
	b := newBook()
	b.Source, b.routes, b.pending = leases.Source, routesOf(leases.State.Routes), leases.State.Pending
	b.Known, b.Complete = hop.At(progress.State.Known), hop.At(progress.State.Complete)
	b.Floor, b.renewAll = b.Complete, true // The book lacks the times of its releases.
	for workload, list := range leases.State.Leases {
		for _, l := range list {
			address := api.Range(l.Address)
			b.addresses[address] = append(b.addresses[address], l.tenancy(workload, b.Complete))
		}
	}
	return b, nil
}

func (l leaseV1) tenancy(workload string, complete hop.Time) *tenancy {
	since := hop.At(l.Since)
	t := &tenancy{Workload: workload, Owner: l.Owner, Listed: l.State != "suspended"}
	switch {
	case l.State == "held":
		t.Earliest, t.From, t.Until, t.Latest, t.Acquires = since, since, hop.Forever, hop.Forever, []hop.Time{since}
	case since == 0:
		// It was never given the address, and only a later start can change that.
		t.Earliest, t.From, t.Until, t.Latest = complete, complete, complete, complete
	default:
		t.Started = since
	}
	return t
}
