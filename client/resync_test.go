package client

import (
	"context"
	"encoding/json"
	"net/http"
	"net/netip"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/leasemap/leasemap/api"
)

// A leaseDesk is a node that keeps its lease requests, and gives each the answer or refusal that it has then.
type leaseDesk struct {
	sync.Mutex
	requests []api.LeaseRequest
	answer   api.LeaseResponse
	refusal  api.Code
}

func (d *leaseDesk) start(t *testing.T) string {
	return node(t, func(w http.ResponseWriter, r *http.Request) {
		d.Lock()
		defer d.Unlock()
		var req api.LeaseRequest
		if _ = json.NewDecoder(r.Body).Decode(&req); d.refusal != "" {
			refusing(d.refusal)(w, r)
			return
		}
		if d.requests = append(d.requests, req); req.Relist {
			d.answer.RestoredAt = at(len(d.requests))
		}
		_ = json.NewEncoder(w).Encode(d.answer)
	})
}

func (d *leaseDesk) client(t *testing.T) *Client {
	return connect(t, Config{Nodes: []string{d.start(t)}, OnlyNodes: true})
}

// with runs f while no request is being served, and returns the last one.
func (d *leaseDesk) with(f func()) (last api.LeaseRequest) {
	d.Lock()
	defer d.Unlock()
	if f(); len(d.requests) > 0 {
		last = d.requests[len(d.requests)-1]
	}
	return last
}

func (d *leaseDesk) last() api.LeaseRequest { return d.with(func() {}) }

func promised(second int, workload string) api.Event {
	return api.Event{Kind: api.Acquire, Time: at(second), Address: netip.MustParseAddr("10.0.0.7"), Workload: workload, Service: "s", UntilReleased: true}
}

func TestAClaimSourceWhoseListingFailsMustListAgain(t *testing.T) {
	for _, listed := range []bool{false, true} {
		desk := &leaseDesk{answer: api.LeaseResponse{Epoch: 1}}
		s := desk.client(t).NewClaimSource("a")
		_, err := s.Open(t.Context())
		if check(t, err); listed {
			_, err = s.Send(t.Context(), nil, nil, at(1))
			check(t, err)
		}
		desk.with(func() { desk.refusal = api.CodeInvalid })
		_, _ = s.Send(t.Context(), nil, nil, at(2))
		desk.with(func() { desk.refusal = "" })
		if open, closed := s.IsOpen(), s.Close(t.Context()); open != listed || (closed == nil) != listed {
			t.Errorf("listed %v: it is open: %v, and Close gives %v", listed, open, closed)
		}
	}
}

func TestAListThatNobodyAskedForIsStillAListing(t *testing.T) {
	desk := new(leaseDesk)
	s := desk.client(t).NewLeaseSource("a")
	_, err := s.List(t.Context(), []api.Event{promised(1, "cart-1")}, at(9))
	if check(t, err); !desk.last().Listed.Equal(at(1)) || s.MustList() {
		t.Errorf("it sent %+v", desk.last())
	}
}

func TestALeaseSourceThatWasRetiredAcquiresAgainBeforeItGoesOn(t *testing.T) {
	desk := new(leaseDesk)
	s := desk.client(t).NewLeaseSource("a")
	events := []api.Event{promised(1, "gone-1"), promised(2, "cart-1")}
	for second := range 3 {
		_, err := s.Send(t.Context(), events, at(30+second))
		check(t, err)
		desk.with(func() { desk.answer.RetiredAt = at(20) })
	}
	if !s.MustList() || desk.last().CompleteBefore.After(noProgress) {
		t.Fatalf("it goes on with %+v", desk.last())
	}
	_, err := s.List(t.Context(), events, at(40))
	check(t, err)
	if got := desk.last(); s.MustList() || !got.CompleteBefore.Equal(at(40)) || !got.Events[0].Time.Equal(at(1)) || !got.Events[1].Time.Equal(at(20)) {
		t.Errorf("it listed %+v", got)
	}
}

func TestALeaseSourceThatVouchesForNothingLetsNoProgressBeInferred(t *testing.T) {
	desk := new(leaseDesk)
	_, err := desk.client(t).NewLeaseSource("a").Send(t.Context(), []api.Event{promised(1, "cart-1")}, time.Time{})
	if check(t, err); !desk.last().CompleteBefore.Equal(noProgress) {
		t.Errorf("it sent %+v", desk.last())
	}
}

func TestOneNodeThatLacksTheTokenStopsNothing(t *testing.T) {
	for name, call := range map[string]func(context.Context, *Client) error{
		"leases": func(ctx context.Context, c *Client) error {
			_, err := c.SendLeases(ctx, api.LeaseRequest{Source: "a"})
			return err
		},
		"a question": func(ctx context.Context, c *Client) error { return c.Get(ctx, "/v1/status", nil, nil) },
	} {
		for _, second := range []api.Code{"", api.CodeUnauthenticated} {
			nodes := []string{(&leaseDesk{refusal: api.CodeUnauthenticated}).start(t), (&leaseDesk{refusal: second}).start(t)}
			if err := call(t.Context(), connect(t, Config{Nodes: nodes, OnlyNodes: true})); api.CodeOf(err) != second || (err == nil) != (second == "") {
				t.Errorf("%s got %v", name, err)
			}
		}
	}
}

func TestLeaseRequestsShrinkWhileTheyFailSlowly(t *testing.T) {
	var k chunking
	tooSlow := api.Errorf(api.CodeOverloaded, "the body arrived too slowly")
	var sizes []int
	for _, took := range []time.Duration{time.Second, 9 * time.Second, 9 * time.Second} {
		k.learn(k.size(), patience{}, took, tooSlow)
		sizes = append(sizes, k.size())
	}
	if k.learn(k.size(), patience{}, time.Millisecond, nil); sizes[0] != leaseChunk || sizes[2] != leaseChunk/4 || k.size() != leaseChunk/2 {
		t.Errorf("the sizes are %v, and then %d", sizes, k.size())
	}
}

func TestAKnownAddressIsToldItsClusterWhileAnotherNodeStands(t *testing.T) {
	r := newRouter([]string{"seed"}, true, nil)
	r.adopt("seed", api.Routing{Nodes: []string{"a"}, ClusterID: "x"}, nil)
	r.confirmed["a"] = true
	got := []string{r.meantFor("seed", request{}), r.meantFor("a", request{})}
	r.failed("seed")
	if got = append(got, r.meantFor("a", request{})); strings.Join(got, ",") != ",x," {
		t.Errorf("requests name %q", got)
	}
}

func TestReadinessIsListedAfterTheRetirementThatTookItBack(t *testing.T) {
	desk := &leaseDesk{answer: api.LeaseResponse{RetiredAt: at(20)}}
	_, err := desk.client(t).NewLeaseSource("a").List(t.Context(), []api.Event{{Kind: api.Unready, Time: at(1), Service: "s"}}, at(40))
	if check(t, err); !desk.last().Events[0].Time.Equal(at(20).Add(1)) {
		t.Errorf("it listed %+v", desk.last())
	}
}
