package main

import (
	"context"
	"fmt"
	"maps"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/leasemap/leasemap/agent/internal/netns"
	"github.com/leasemap/leasemap/agent/internal/rig"
	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/client"
	"github.com/leasemap/leasemap/internal/tools/accesslog"
)

// shopHosts are leased in this order. The spare is a replica of checkout in which nothing listens.
var shopHosts = []string{"ingress gateway", "lb proxy", "checkout", "checkout", "catalog", "web", "mobile", "tv", "recs", "cart", "billing", "partner"}

const (
	spareHost = 3
	// callTimeout is how long a caller waits for a reply, and so how long nginx takes to log a request that hangs.
	callTimeout = 2 * time.Second
	// A caller that waits out its timeout fails only a few times in quickVerdict, which may be chance.
	quickVerdict, slowVerdict = 10 * time.Second, 30 * time.Second
)

// A shop has nginx, which routes by path and whose log is followed, and HAProxy, whose log is not. Its services are named FAULT/NAME.
type shop struct {
	*site
	fault    string
	number   int
	machines map[string]*rig.Machine
	checkout *http.Server
	lb       *rig.Process
	broken   time.Time
	named    bool
	// status is what checkout answers, or 0 if it hangs.
	status atomic.Int32
}

func (s *shop) host(i int) string { return fmt.Sprintf("10.%d.0.%d", s.number, i+1) }

func (s *shop) ip(name string) string {
	return s.host(slices.IndexFunc(shopHosts, func(lease string) bool { return strings.Fields(lease)[0] == name }))
}

// build makes the shop's machines, and returns their static leases.
func (s *shop) build() (leases string) {
	for i, lease := range shopHosts {
		if m := s.router.Guest(s.host(i)); i != spareHost {
			s.machines[strings.Fields(lease)[0]] = m
		}
		leases += fmt.Sprintf("%s %s/%s\n", s.host(i), s.fault, lease)
	}
	return leases
}

func (s *shop) serve(name string, handle http.HandlerFunc) *http.Server {
	server := &http.Server{ReadTimeout: time.Hour, Handler: handle}
	rig.Check(s.t, netns.Do(s.machines[name].Path, func() error {
		l, err := (&net.ListenConfig{KeepAlive: -1}).Listen(s.t.Context(), "tcp", s.ip(name)+":8080")
		if err == nil {
			go func() { _ = server.Serve(l) }()
		}
		return err
	}))
	s.t.Cleanup(func() { _ = server.Close() })
	return server
}

func (s *shop) configure(text string) string {
	path := filepath.Join(s.t.TempDir(), "config")
	rig.Check(s.t, os.WriteFile(path, []byte(text), 0o600))
	return path
}

// startHAProxy starts one that listens on a port of a machine.
func (s *shop) startHAProxy(machine, port string, servers ...string) *rig.Process {
	text := "global\nnbthread 1\ndefaults\nmode http\nretries 0\ntimeout connect 5s\ntimeout client 30s\ntimeout server 30s\nlisten in\nbind :" + port + "\n"
	for i, server := range servers {
		text += fmt.Sprintf("server s%d %s\n", i, server)
	}
	return s.machines[machine].Start("haproxy", "-n", "100", "-f", s.configure(text))
}

func (s *shop) open() {
	s.status.Store(http.StatusOK)
	s.serve("catalog", func(http.ResponseWriter, *http.Request) {})
	s.checkout = s.serve("checkout", func(w http.ResponseWriter, r *http.Request) {
		if status := s.status.Load(); status != 0 {
			w.WriteHeader(int(status))
		} else {
			<-r.Context().Done()
		}
	})
	dir := s.t.TempDir()
	log := filepath.Join(dir, "access.log")
	_, text, _ := strings.Cut(accesslog.Format("nginx").Remedy(), "\n")
	text = strings.Replace(text, "/var/log/nginx/leasemap.log", log, 1)
	for _, kind := range []string{"client_body", "proxy", "fastcgi", "scgi", "uwsgi"} {
		text += kind + "_temp_path tmp;"
	}
	text = fmt.Sprintf(`daemon off; master_process off; pid pid; events {} http { %s proxy_http_version 1.1; proxy_set_header Connection ""; proxy_connect_timeout 5s;
		upstream checkout { server %s:8080; keepalive 8; } upstream catalog { server %s:8080; keepalive 8; }
		server { listen 80; location /checkout { proxy_pass http://checkout; } location /catalog { proxy_pass http://catalog; } } }`, text, s.ip("checkout"), s.ip("catalog"))
	s.machines["ingress"].Start("nginx", "-p", dir, "-e", "stderr", "-c", s.configure(text))
	s.lb = s.startHAProxy("lb", "80", s.ip("checkout")+":8080 check")
	for _, name := range []string{"ingress", "lb"} {
		rig.Eventually(s.t, func() error { // From its own machine, which no probe watches.
			conn, err := s.machines[name].Dial("127.0.0.1:80")
			if err == nil {
				err = conn.Close()
			}
			return err
		})
	}
	startFollowing(s.t, s.agent, []string{"logs", "--to", s.To(), "--source", s.fault + "-log", "--dir", s.t.TempDir(), "--format", "nginx", "--delay", "2s", log})
}

// call has a service call a URL five times a second. All but billing keep their connections.
func (s *shop) call(name, url string) {
	c := &http.Client{Timeout: callTimeout, Transport: &http.Transport{
		DisableKeepAlives: name == "billing",
		DialContext: func(_ context.Context, _, to string) (conn net.Conn, err error) {
			err = netns.Do(s.machines[name].Path, func() error {
				conn, err = (&net.Dialer{KeepAlive: -1, Timeout: 2 * callTimeout}).Dial("tcp", to)
				return err
			})
			return conn, err
		},
	}}
	go func() {
		defer c.CloseIdleConnections()
		for ; s.t.Context().Err() == nil; time.Sleep(time.Second / 5) {
			if response, err := c.Get("http://" + url); err == nil { //nolint:noctx // The client has a timeout.
				_ = response.Body.Close()
			}
		}
	}()
}

func (s *shop) startCalls() {
	for _, name := range []string{"web", "mobile", "tv"} {
		s.call(name, s.ip("ingress")+"/checkout")
	}
	s.call("web", s.ip("ingress")+"/catalog")
	s.call("recs", s.ip("ingress")+"/catalog")
	s.call("cart", s.ip("checkout")+":8080")
	s.call("billing", s.ip("checkout")+":8080")
	s.call("partner", s.ip("lb"))
}

func (s *shop) breakIt() {
	switch s.fault {
	case "crash":
		_ = s.checkout.Close()
	case "blackhole":
		s.router.Nft("table ip fault { chain forward { type filter hook forward priority 1; ip daddr " + s.ip("checkout") + " drop; }; }")
	case "500":
		s.status.Store(http.StatusInternalServerError)
	case "hang":
		s.status.Store(0)
	case "sidecar": // The program is dead, and a proxy on its address answers 503.
		_ = s.checkout.Close()
		s.startHAProxy("checkout", "8080", "127.0.0.1:8081")
	case "unchecked": // The proxy sends every other request to a dead backend.
		_ = s.lb.Stop(os.Kill)
		s.lb = s.startHAProxy("lb", "80", s.ip("checkout")+":8080", s.host(spareHost)+":8080")
	case "spare":
		_ = s.lb.Stop(os.Kill)
		s.lb = s.startHAProxy("lb", "80", s.ip("checkout")+":8080 check", s.host(spareHost)+":8080 check")
	}
}

// names returns the shop's own names for some services, in order.
func (s *shop) names(services []string) string {
	return strings.ReplaceAll(strings.Join(slices.Compact(slices.Sorted(slices.Values(services))), " "), s.fault+"/", "")
}

// askAsOf returns the first answer about a callee that has all that was acknowledged by a time.
func (s *shop) askAsOf(callee string, asOf time.Time) (answer api.EdgesAnswer) {
	time.Sleep(time.Until(asOf))
	rig.Eventually(s.t, func() (err error) {
		answer, err = s.Edges(s.t.Context(), client.Query{From: s.began, Callee: s.fault + "/" + callee})
		return rig.Unless(err == nil && answer.AsOf.After(asOf), "%v, as of %v", err, answer.AsOf)
	})
	return answer
}

// victims names the services that an answer calls failing or hit. If only some of an unlogged proxy's relays fail, flows
// can't show whether those were its health checks or its callers' requests. Its callers then count if they may be hit.
func (s *shop) victims(answer api.EdgesAnswer) string {
	var all []string
	for _, f := range answer.Failing {
		if f.Confirmed && f.Ongoing && (!f.Spared || s.fault == "spare" || s.fault == "unchecked") {
			if all = append(all, f.Behind...); !f.Relay {
				all = append(all, f.Caller)
			}
		}
	}
	return s.names(all)
}

func TestAShopsVictimsAreNamedAndItsBystandersAreNot(t *testing.T) {
	rig.Need(t, "nginx", "haproxy")
	// Nothing shows the errors of the calls that pass no logged proxy.
	const all, logged = "billing cart mobile partner tv web", "mobile tv web"
	victims := map[string]string{"crash": all, "blackhole": all, "500": logged, "sidecar": logged, "hang": logged, "spare": "partner", "unchecked": "partner"}
	fleet, leases := newSite(t), ""
	var shops []*shop
	for i, fault := range slices.Sorted(maps.Keys(victims)) {
		s := &shop{site: fleet, fault: fault, number: i + 1, machines: map[string]*rig.Machine{}}
		shops, leases = append(shops, s), leases+s.build()
	}
	fleet.start("static", "--source", "shops", "--dir", t.TempDir(), shops[0].configure(leases))
	fleet.awaitSource("shops")
	for _, s := range shops {
		s.open()
	}
	fleet.began = time.Now()
	for _, s := range shops {
		s.startCalls()
	}
	for _, s := range shops {
		var through []string
		for _, e := range s.askAsOf("checkout", s.began.Add(5*time.Second)).Edges {
			if slices.Contains(e.Via, s.fault+"/ingress") {
				through = append(through, e.Caller)
			}
		}
		if s.names(through) != logged {
			t.Errorf("checkout's callers through nginx are %q", through)
		}
	}
	fleet.Final(t, fleet.began) // Only confirmed paths raise an alarm.
	for _, s := range shops {
		s.breakIt()
		s.broken = time.Now()
	}
	for after := time.Second; after <= slowVerdict; after += time.Second {
		for _, s := range shops {
			s.check(after, victims[s.fault])
		}
	}
}

// check holds the answers of some time after the fault to its victims.
func (s *shop) check(after time.Duration, want string) {
	answer := s.askAsOf("checkout", s.broken.Add(after))
	got, limit := s.victims(answer), quickVerdict
	if s.fault == "blackhole" || s.fault == "hang" || s.fault == "unchecked" || s.fault == "spare" {
		limit = slowVerdict
	}
	isBystander := func(name string) bool { return !slices.Contains(strings.Fields(want), name) }
	if after >= limit && got != want || slices.ContainsFunc(strings.Fields(got), isBystander) {
		s.t.Errorf("%v after %s, the victims are %q, want %q: %+v", after, s.fault, got, want, answer.Failing)
	}
	if got == want && !s.named {
		s.named = true
		s.t.Logf("%s: all victims are named after %v", s.fault, time.Since(s.broken).Round(time.Second))
	}
	var unseen []string
	for _, pair := range answer.Unlogged {
		unseen = append(unseen, pair.Caller)
	}
	if got := s.names(unseen); got != "billing cart partner" {
		s.t.Errorf("%v after %s, no log is said to show %q", after, s.fault, got)
	}
	if got := s.victims(s.askAsOf("catalog", s.broken.Add(after))); got != "" {
		s.t.Errorf("%v after %s, catalog's victims are %q", after, s.fault, got)
	}
}
