package ledger

import (
	"os"
	"slices"
	"testing"
	"time"

	"github.com/leasemap/leasemap/agent/internal/rig"
	"github.com/leasemap/leasemap/api"
)

// aMap answers as a cluster does that asks for listings.
type aMap struct {
	api.LeaseResponse
	// listed has the workloads that the last listing acquired.
	listed []string
}

func (m *aMap) take(r api.LeaseRequest) (api.LeaseResponse, *api.Error) {
	if r.Relist || r.ClusterID != "" && r.ClusterID != m.ClusterID {
		m.MustList, m.RestoredAt, m.listed = true, slices.MaxFunc([]time.Time{m.RestoredAt, second(0)}, time.Time.Compare).Add(1), nil
	}
	for _, e := range r.Events {
		if m.MustList && e.Kind == api.Acquire && !slices.Contains(m.listed, e.Workload) {
			m.listed = append(m.listed, e.Workload)
		}
	}
	if m.MustList = m.MustList && !r.Listed.Equal(m.RestoredAt); !m.MustList && r.CompleteBefore.After(m.Progress) {
		m.Progress = r.CompleteBefore
	}
	return m.LeaseResponse, nil
}

func (m *aMap) wantListed(t *testing.T, want ...string) {
	t.Helper()
	if slices.Sort(m.listed); m.MustList || !slices.Equal(m.listed, want) {
		t.Errorf("%s was listed %q, want %q, and answers %+v", m.ClusterID, m.listed, want, m.LeaseResponse)
	}
}

func newMap(id string) *aMap { return &aMap{LeaseResponse: api.LeaseResponse{ClusterID: id}} }

func TestSourceListsToAClusterThatFirstGotItsProgress(t *testing.T) {
	b, cart, old, next := newBench(t), holder("cart").started(0), newMap("old"), newMap("next")
	b.Answer(old.take)
	b.see(100, cart)
	b.Answer(func(r api.LeaseRequest) (api.LeaseResponse, *api.Error) {
		if r.CompleteBefore.IsZero() {
			return old.take(r)
		}
		return next.take(r)
	})
	if b.try(second(101), cart) == nil {
		t.Error("what another cluster took counts as sent")
	}
	b.Answer(next.take)
	b.see(102, cart)
	next.wantListed(t, "cart")
}

func TestSourceListsToAMapThatItComesBackTo(t *testing.T) {
	b, db, first, other := newBench(t), holder("db").at("10.0.0.8", Assigned).started(0), newMap("first"), newMap("other")
	b.Answer(first.take)
	b.see(100, db, holder("cart").started(0))
	b.Answer(other.take)
	b.restart()
	b.see(140, db)
	b.see(160, db, holder("mail").started(150))
	b.see(200, db, holder("mail").started(150))
	b.Answer(first.take)
	b.restart()
	b.see(210, db, holder("mail").started(150))
	first.wantListed(t, "db", "mail")
}

func TestSourceOnAnEarlierCopyOfItsDirectoryListsAfresh(t *testing.T) {
	b, db, m := newBench(t), holder("db").at("10.0.0.8", Assigned).started(0), newMap("map")
	b.Answer(m.take)
	b.see(100, db, holder("gone").at("10.0.0.9", Assigned).started(0))
	earlier := t.TempDir()
	rig.Check(t, os.CopyFS(earlier, os.DirFS(b.Dir)))
	b.see(120, db, holder("job").started(110))
	b.Dir = earlier
	b.restart()
	b.see(200, db)
	m.wantListed(t, "db")
	b.wantNoneLate()
	once := m.RestoredAt
	b.restart()
	if b.see(201, db); !m.RestoredAt.Equal(once) {
		t.Error("it lists at each start")
	}
}
