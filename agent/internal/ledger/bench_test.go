package ledger

import (
	"context"
	"log/slog"
	"net/netip"
	"strings"
	"testing"
	"time"

	"github.com/leasemap/leasemap/agent/internal/rig"
	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/base/hop"
)

const (
	testDelay = 10 * time.Second
	address   = "10.0.0.7"
	nobody    = api.Unattributed
)

// origin is second 0 of every test. A real cluster takes the times after it.
var origin = time.Now().Add(-time.Hour).Truncate(time.Minute)

func second(n float64) time.Time {
	return origin.Add(time.Duration(n * float64(time.Second)))
}

func mark(n float64) hop.Time { return hop.At(second(n)) }

// holder returns an undated workload at the one address of most tests.
func holder(name string) *Holder {
	return (&Holder{Workload: name, Name: name + "-0", Owner: Owner{Service: name, Role: api.RoleService}}).at(address, Assigned)
}

func (h Holder) at(address string, basis Basis) *Holder {
	h.Addresses = []Address{{Range: api.Range(netip.MustParseAddr(address)), Basis: basis}}
	return &h
}

func (h Holder) started(n float64) *Holder {
	h.Started = mark(n)
	return &h
}

func (h Holder) finished(n float64) *Holder {
	h.Finished = mark(n)
	return &h
}

func onNode(h *Holder, machine bool) (live, dead *Holder) {
	if h.Node, h.Machine = "n1", machine; machine {
		dead = h.at(address, Heard)
	} else {
		dead = h.at(address, Assigned)
	}
	dead.Unreachable = true
	return h, dead
}

// A bench steps a source by hand.
type bench struct {
	*rig.Recorder
	t *testing.T
	// Config and routes may be changed. Config counts from the next restart.
	Config
	routes map[Listener]Backend
	log    strings.Builder
	source *source
}

func newBench(t *testing.T) *bench {
	b := &bench{t: t, Recorder: rig.NewRecorder(t)}
	b.Config = Config{Client: b.Recorder.Client, Dir: t.TempDir(), Delay: testDelay, Log: slog.New(slog.NewTextHandler(&b.log, nil))}
	b.NewName = func(context.Context) (string, error) { return "new-" + b.Cluster, nil }
	b.restart()
	return b
}

func (b *bench) restart() {
	b.t.Helper()
	var err error
	b.source, err = open(b.Config, nil)
	rig.Check(b.t, err)
}

func (b *bench) try(at time.Time, holders ...*Holder) error {
	b.source.look = func() (Snapshot, error) {
		return Snapshot{Known: at, Taken: at, Holders: holders, Routes: b.routes}, nil
	}
	err := b.source.step(b.t.Context())
	b.source.report(err)
	return err
}

func (b *bench) see(n float64, holders ...*Holder) {
	b.t.Helper()
	rig.Check(b.t, b.try(second(n), holders...))
}

func (b *bench) seeEach(from, until int, holders ...*Holder) {
	b.t.Helper()
	for at := from; at < until; at++ {
		b.see(float64(at), holders...)
	}
}

// relist is see for a source that was stopped, and has had to list again.
func (b *bench) relist(n float64, holders ...*Holder) {
	b.t.Helper()
	b.restart()
	b.source.look = func() (Snapshot, error) {
		return Snapshot{Known: second(n), Taken: second(n), Holders: holders, Routes: b.routes, Relisted: true, Missed: true}, nil
	}
	rig.Check(b.t, b.source.step(b.t.Context()))
}

// want checks the owner of the one address at some times.
func (b *bench) want(service string, seconds ...float64) {
	b.t.Helper()
	b.wantAt("", address, service, seconds...)
}

func (b *bench) wantAt(network, address, service string, seconds ...float64) {
	b.t.Helper()
	for _, n := range seconds {
		if got := b.OwnerIn(network, address, second(n)).Service; got != service {
			b.t.Errorf("at %v s the owner of %s in %q is %s, want %s", n, address, network, got, service)
		}
	}
}

// wantNoneLate checks that no claim broke a statement of progress.
func (b *bench) wantNoneLate() {
	b.t.Helper()
	if late := b.Late(); len(late) > 0 {
		b.t.Errorf("these came after progress had passed them: %+v", late)
	}
}

func (b *bench) wantLogged(text string) {
	b.t.Helper()
	if !strings.Contains(b.log.String(), text) {
		b.t.Errorf("the log lacks %q:\n%s", text, &b.log)
	}
}

// refuse has the cluster refuse the requests that match.
func (b *bench) refuse(code api.Code, match func(api.LeaseRequest) bool) {
	b.Answer(func(r api.LeaseRequest) (api.LeaseResponse, *api.Error) {
		if match(r) {
			return api.LeaseResponse{}, api.Errorf(code, "refused")
		}
		return api.LeaseResponse{}, nil
	})
}

func (b *bench) answer(response api.LeaseResponse) {
	b.Answer(func(api.LeaseRequest) (api.LeaseResponse, *api.Error) { return response, nil })
}

func hasClaims(r api.LeaseRequest) bool { return len(r.Claims) > 0 }
