package e2e

import (
	"context"
	"errors"
	"fmt"
	"net/netip"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/client"
	"github.com/leasemap/leasemap/internal/serve/access"
	"github.com/leasemap/leasemap/internal/testkit/slowtest"
	"github.com/leasemap/leasemap/wire"
)

func TestTLSAndTokensOnEveryTransport(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	ctx, cancel := context.WithTimeout(t.Context(), patience)
	defer cancel()
	dir, start := filepath.Join(t.TempDir(), "credentials"), hoursAgo(1)
	run(t, "credentials", dir, "127.0.0.1")
	c := planCluster(t, map[string]string{"credentials": filepath.Join(dir, "hosts", "127.0.0.1"), "outage-pause": "1s"})
	for node := range c.Nodes() {
		if err := c.Start(node); err != nil {
			t.Fatal(err)
		}
	}
	token := func(scope string) string { return must(access.ReadToken(filepath.Join(dir, scope+".token"))) }
	connect := func(token string, transport client.Transport) *client.Client {
		cl := must(client.New(client.Config{Nodes: c.Addrs(), Token: token, Transport: transport, TLS: must(client.LoadCA(filepath.Join(dir, access.CAFile)))}))
		t.Cleanup(cl.Close)
		return cl
	}
	refused := func(story string, err error, want api.Code) {
		t.Helper()
		if refusal, is := errors.AsType[*api.Error](err); !is || refusal.Code != want {
			t.Errorf("%s: got %v, want %s", story, err, want)
		}
	}

	for given, want := range map[string]api.Code{
		"": api.CodeUnauthenticated, token("read"): api.CodeForbidden, token("flows"): api.CodeForbidden, token("leases"): api.CodeForbidden,
	} {
		_, _, err := connect(given, "").Init(ctx)
		refused("init without the admin token", err, want)
	}
	if _, founded, err := connect(token("admin"), "").Init(ctx); !founded {
		t.Fatalf("init with the admin token founded nothing: %v", err)
	}

	reader, db := connect(token("read"), ""), netip.MustParseAddr("2001:db8::1")
	leases := api.LeaseRequest{Source: "scheduler", Last: true, Events: []api.Event{{Kind: api.Acquire, Time: start, Address: db, Workload: "db-1", Service: "db"}}}
	for i, transport := range []client.Transport{client.Stream, client.HTTP, client.JSON} {
		name, address := string(transport), netip.AddrFrom4([4]byte{10, 0, 0, byte(i)})
		leases.Events = append(leases.Events, api.Event{Kind: api.Acquire, Time: start, Address: address, Workload: name + "-1", Service: name})
		send := func(token string, seq uint64) client.Outcome {
			sender := connect(token, transport).NewSender(name)
			defer sender.Close()
			flow := wire.FlowFrom(api.Flow{Time: start, Src: netip.AddrPortFrom(address, 4000), Dst: netip.AddrPortFrom(db, 5432)})
			return sender.Send(ctx, new(wire.Encoder).Append(nil, wire.Header{Source: name, Run: "r", Seq: seq, Last: true}, []wire.Flow{flow}))
		}
		if first, again := send(token("flows"), 1), send(token("flows"), 1); !first.Fate.Acknowledged() || again.Fate != client.Duplicate {
			t.Fatalf("%s: a batch got %+v, and its repeat %+v", name, first, again)
		}
		refused(name+" with no token", send("", 2).Err, api.CodeUnauthenticated)
		refused(name+" with the token to read", send(token("read"), 2).Err, api.CodeForbidden)
	}
	_, err := connect(token("flows"), "").SendLeases(ctx, leases)
	refused("leases with the token for flows", err, api.CodeForbidden)
	must(connect(token("leases"), "").SendLeases(ctx, leases))
	question := client.Query{From: start, To: start.Add(10 * time.Second)}
	_, err = connect(token("leases"), "").Edges(ctx, question)
	refused("a question with the token for leases", err, api.CodeForbidden)

	var a api.EdgesAnswer
	eventually(t, func() error {
		if a, err = reader.Edges(ctx, question); err == nil && (a.Stale || !final(a)) {
			return fmt.Errorf("the answer is still %+v", a)
		}
		return err
	})
	if got := (stage{}).lines(a); !slices.Equal(got, []string{"edge http db 1", "edge json db 1", "edge stream db 1"}) {
		t.Errorf("the edges are %q", got)
	}
	out := run(t, "callers", "db", "--since", "2h", "--to", c.Addr(1), "--ca", filepath.Join(dir, access.CAFile), "--token", "@"+filepath.Join(dir, "read.token"))
	if !strings.Contains(out, "stream") {
		t.Errorf("callers printed:\n%s", out)
	}
}
