package otel

import (
	"fmt"
	"io"
	"maps"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"go.opentelemetry.io/otel/attribute"
	"go.opentelemetry.io/otel/sdk/resource"
	sdk "go.opentelemetry.io/otel/sdk/trace"

	"github.com/leasemap/leasemap/agent/internal/rig"
	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/client"
)

const cart, checkout, stock = "10.0.0.1", "10.0.0.2", "10.0.0.3"

// A fleet is a cluster that has those three services' leases, and an agent that takes spans.
type fleet struct {
	*rig.Cluster
	t       testing.TB
	program string
	args    []string
	address string
	agent   *rig.Process
	began   time.Time
}

func startFleet(t testing.TB, flags ...string) *fleet {
	f := &fleet{t: t, program: rig.Build(t, "agent", "leasemap-agent"), Cluster: rig.StartCluster(t), address: rig.FreeAddress(t)}
	file := filepath.Join(t.TempDir(), "leases")
	rig.Check(t, os.WriteFile(file, []byte(cart+" cart\n"+checkout+" checkout\n"+stock+" stock\n"), 0o600))
	rig.Start(t, f.program, "static", "--to", f.To(), "--dir", t.TempDir(), file)
	rig.Eventually(t, func() error {
		a, err := f.Sources(t.Context(), "", "", 0)
		return rig.Unless(len(a.Sources) == 1 && !a.Sources[0].Progress.IsZero(), "the sources are %+v: %v", a.Sources, err)
	})
	f.args = append([]string{"otlp", "--to", f.To(), "--dir", t.TempDir(), "--listen", f.address}, flags...)
	f.startAgent()
	f.began = time.Now()
	return f
}

func (f *fleet) startAgent() {
	f.agent = rig.Start(f.t, f.program, f.args...)
	f.awaitRepeats(0)
}

// awaitRepeats waits until the running agent has been sent so many spans again.
func (f *fleet) awaitRepeats(least int) {
	rig.Eventually(f.t, func() error {
		r, err := http.Get("http://" + f.address + "/metrics") //nolint:noctx // It is on loopback.
		if err != nil {
			return err
		}
		defer r.Body.Close()
		text, err := io.ReadAll(r.Body)
		_, rest, _ := strings.Cut(string(text), `{outcome="repeated"}`)
		var repeats int
		_, unread := fmt.Sscan(rest, &repeats)
		return rig.Unless(unread == nil && repeats >= least, "the metrics are %s: %v", text, err)
	})
}

// provider returns cart's. Its other attributes name another service, and must not count.
func (f *fleet) provider(to sdk.SpanExporter) *sdk.TracerProvider {
	own := resource.NewSchemaless(attribute.String("network.local.address", cart), attribute.String("service.name", "stock"), attribute.String("k8s.pod.ip", stock))
	return sdk.NewTracerProvider(sdk.WithResource(own), sdk.WithBatcher(to, sdk.WithBlocking(), sdk.WithBatchTimeout(50*time.Millisecond), sdk.WithExportTimeout(time.Hour)))
}

// counts returns the requests of each edge, also those that came late.
func (f *fleet) counts() (map[string]api.Logged, error) {
	a, err := f.Edges(f.t.Context(), client.Query{From: f.began.Add(-time.Minute)})
	all := map[string]api.Logged{}
	add := func(caller, callee string, l api.Logged) {
		all[caller+">"+callee] = all[caller+">"+callee].Plus(api.Logged{Requests: l.Requests, Errors: l.Errors})
	}
	for _, e := range a.Edges {
		add(e.Caller, e.Callee, e.Logged)
	}
	for _, e := range a.Late {
		add(e.Caller, e.Callee, e.Logged)
	}
	return all, err
}

func (f *fleet) await(want map[string]api.Logged) {
	f.t.Helper()
	rig.Eventually(f.t, func() error {
		got, err := f.counts()
		return rig.Unless(maps.Equal(got, want), "the requests are %+v, want %+v: %v", got, want, err)
	})
}
