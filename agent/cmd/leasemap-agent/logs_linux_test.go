package main

import (
	"fmt"
	"io"
	"maps"
	"net"
	"net/http"
	"net/netip"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/leasemap/leasemap/agent/internal/rig"
	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/client"
	"github.com/leasemap/leasemap/internal/tools/accesslog"
)

// An ingress is a real proxy at listen, which routes /checkout and /dead to the backends of those names.
type ingress struct {
	dir, log, listen, checkout, dead, pages string
	// rules are added to its configuration.
	rules  string
	format accesslog.Format
}

// start starts the proxy with the very configuration that a refusal prints, or else with its default log.
func (g ingress) start(t *testing.T, remedied bool) *rig.Process {
	rig.Need(t, string(g.format))
	_, remedy, _ := strings.Cut(g.format.Remedy(), "\n")
	config := filepath.Join(g.dir, "config.yml")
	var text string
	var args []string
	switch g.format {
	case "nginx":
		if remedy = strings.ReplaceAll(remedy, "/var/log/nginx/leasemap.log", g.log); !remedied {
			remedy = "access_log " + g.log + ";"
		}
		for _, kind := range []string{"client_body", "proxy", "fastcgi", "scgi", "uwsgi"} {
			remedy += kind + "_temp_path tmp;"
		}
		text = fmt.Sprintf("daemon off; master_process off; pid pid; events {} http { %s limit_req_zone $server_port zone=one:32k rate=1r/m; server { listen %s; %s "+
			"location /checkout { proxy_pass http://%s; } location /dead { proxy_pass http://%s; } } }", remedy, g.listen, g.rules, g.checkout, g.dead)
		args = []string{"nginx", "-p", g.dir, "-e", "stderr", "-c", config}
	case "haproxy":
		if !remedied {
			remedy = "option httplog"
		}
		// With several threads, HAProxy drops a line when another thread is writing.
		text = fmt.Sprintf("global\nnbthread 1\ndefaults\nmode http\nretries 0\ntimeout connect 5s\ntimeout client 60s\ntimeout server 60s\nlog stdout format raw local0\n%s\n"+
			"frontend in\nbind %s\nuse_backend dead if { path_beg /dead }\ndefault_backend checkout\n%s\nbackend checkout\nserver a %s\nbackend dead\nserver a %s\n", remedy, g.listen, g.rules, g.checkout, g.dead)
		args = []string{"sh", "-c", `exec haproxy -n 100 -f "$0" >>"$1"`, config, g.log}
	case "traefik":
		if !remedied {
			remedy = "--accesslog=true"
		}
		text = fmt.Sprintf("http:\n  routers:\n    checkout: {rule: 'PathPrefix(`/checkout`)', service: checkout}\n    dead: {rule: 'PathPrefix(`/dead`)', service: dead}\n%s"+
			"  services:\n    pages: {loadBalancer: {servers: [{url: 'http://%s'}]}}\n"+
			"    checkout: {loadBalancer: {servers: [{url: 'http://%s'}]}}\n    dead: {loadBalancer: {servers: [{url: 'http://%s'}]}}\n", g.rules, g.pages, g.checkout, g.dead)
		args = append(strings.Fields("traefik "+remedy), "--accesslog.filepath="+g.log, "--entrypoints.web.address="+g.listen,
			"--providers.file.filename="+config, "--global.checknewversion=false", "--global.sendanonymoususage=false")
	}
	rig.Check(t, os.WriteFile(config, []byte(text), 0o600))
	proxy := rig.Start(t, args[0], args[1:]...)
	rig.Eventually(t, func() error {
		status, err := g.get(http.DefaultClient, "/checkout")
		return rig.Unless(status == http.StatusOK, "%s answers %d, %v: %s", g.format, status, err, proxy.Output())
	})
	return proxy
}

func (g ingress) get(c *http.Client, path string) (int, error) {
	response, err := c.Get("http://" + g.listen + path) //nolint:noctx // The proxy is the test's own.
	if err != nil {
		return 0, err
	}
	defer response.Body.Close()
	_, err = io.Copy(io.Discard, response.Body)
	return response.StatusCode, err
}

// newIngress gives a proxy the loopback addresses 127.N.0.x, and serves its checkout.
func newIngress(t *testing.T, format accesslog.Format, n int) ingress {
	listen := func(host int) net.Listener {
		l, err := net.Listen("tcp", fmt.Sprintf("127.%d.0.%d:0", n, host))
		rig.Check(t, err)
		return l
	}
	free := func(host int) string {
		l := listen(host)
		defer l.Close()
		return l.Addr().String()
	}
	checkout, pages := listen(21), listen(24)
	server := &http.Server{ReadTimeout: time.Minute, Handler: http.HandlerFunc(serveCheckout)}
	go func() { _ = server.Serve(checkout) }()
	go func() { _ = server.Serve(pages) }()
	t.Cleanup(func() { _ = server.Close() })
	g := ingress{dir: t.TempDir(), format: format, listen: free(2), checkout: checkout.Addr().String(), dead: free(22), pages: pages.Addr().String()}
	g.log = filepath.Join(g.dir, "access.log")
	return g
}

func TestRealProxiesLogsCountOnceThroughRotationAndCrashes(t *testing.T) {
	t.Parallel()
	cluster, program := rig.StartCluster(t), rig.Build(t, "agent", "leasemap-agent")
	formats := []accesslog.Format{"nginx", "haproxy", "traefik"}
	var leases []api.Event
	for i, format := range formats {
		for host, service := range map[byte]string{2: "ingress", 11: "web", 12: "tv", 21: "checkout", 22: "dead"} {
			e := api.Event{Kind: api.Acquire, Time: time.Now().Add(-time.Minute), Address: netip.AddrFrom4([4]byte{127, byte(i + 1), 0, host})}
			if e.Service, e.Workload = string(format)+"/"+service, string(format)+service; host == 2 {
				e.Role = api.RoleGateway
			}
			leases = append(leases, e)
		}
	}
	scheduler := cluster.NewLeaseSource("scheduler")
	_, err := scheduler.Send(t.Context(), leases, time.Time{})
	rig.Check(t, err)
	from, want := time.Now(), map[string]api.Logged{}
	for i, format := range formats {
		t.Run(string(format), func(t *testing.T) {
			playIngress(t, format, i+1, program, cluster.To(), want)
		})
	}
	_, err = scheduler.Close(t.Context())
	rig.Check(t, err)
	keepClosing(t, cluster.Client)
	answer, got := cluster.Final(t, from), map[string]api.Logged{}
	for _, e := range answer.Edges {
		if e.Caller != api.Unattributed { // Those are the calls that awaited a proxy's start.
			got[fmt.Sprint(e.Caller, " ", e.Via, " ", e.Callee)] = api.Logged{Requests: e.Requests, Errors: e.Errors}
		}
	}
	if !maps.Equal(got, want) || len(answer.Late) > 0 {
		t.Errorf("got %v\nwant %v\nlate %v", got, want, answer.Late)
	}
	for _, w := range answer.Warnings {
		if w.Code == "flows_lost" || w.Code == "probe_blind" {
			t.Errorf("a needless notice: %+v", w)
		}
	}
}

// playIngress calls through a proxy while its log is rotated and its agent is killed, and adds the calls to want.
func playIngress(t *testing.T, format accesslog.Format, n int, program, to string, want map[string]api.Logged) {
	g := newIngress(t, format, n)
	proxy := g.start(t, true)
	args := []string{"logs", "--to", to, "--dir", t.TempDir(), "--format", string(format), "--delay", "2s", "--last", "--address", fmt.Sprintf("127.%d.0.2", n), g.log}
	agent := startFollowing(t, program, args)
	callers := map[string]*http.Client{}
	for host, name := range map[byte]string{11: "web", 12: "tv"} {
		dialer := net.Dialer{LocalAddr: &net.TCPAddr{IP: net.IPv4(127, byte(n), 0, host)}}
		callers[name] = &http.Client{Transport: &http.Transport{DialContext: dialer.DialContext}}
	}
	calls := 0
	call := func(caller, path string) {
		calls++
		edge := fmt.Sprintf("%[1]s/%[2]s [%[1]s/ingress] %[1]s/%[3]s", format, caller, strings.Split(path, "/")[1])
		status, err := g.get(callers[caller], path)
		rig.Check(t, err)
		counts := want[edge]
		if counts.Requests++; status >= http.StatusInternalServerError {
			counts.Errors++
		}
		want[edge] = counts
	}
	for round := range 4 {
		for range 50 {
			call("web", "/checkout")
			call("web", "/checkout/broken")
			call("tv", "/dead")
		}
		rig.Check(t, os.Rename(g.log, fmt.Sprint(g.log, ".", round)))
		if format == "haproxy" { // Its output can't be opened again, so it goes on in the rotated file.
			rig.Check(t, os.WriteFile(g.log, nil, 0o600))
		} else {
			rig.Check(t, proxy.Signal(syscall.SIGUSR1))
			rig.Eventually(t, func() error { _, err := os.Stat(g.log); return err })
		}
		if time.Sleep(batchDelay / 2 * time.Duration(round)); round%2 == 1 {
			_ = agent.Stop(syscall.SIGKILL) // Its error is that it was killed.
			call("tv", "/checkout")
			agent = startFollowing(t, program, args)
		}
	}
	rig.Eventually(t, func() error { // A proxy writes a line just after its reply.
		lines, _ := exec.CommandContext(t.Context(), "sh", "-c", `cat "$0"* | grep -vF "[error]" | grep -c '127\.[0-9]*\.0\.1[12]'`, g.log).Output()
		return rig.Unless(strings.TrimSpace(string(lines)) == fmt.Sprint(calls), "%s logged %s of %d calls", format, lines, calls)
	})
	rig.Check(t, agent.Stop(syscall.SIGTERM))
}

// keepClosing has a probe with no flows state progress, since closing never passes the furthest source.
func keepClosing(t *testing.T, c *client.Client) {
	probe, err := c.NewProbe(client.ProbeConfig{Source: "idle"})
	rig.Check(t, err)
	t.Cleanup(func() { _ = probe.Stop() })
	go func() {
		for ; t.Context().Err() == nil; time.Sleep(batchDelay) {
			probe.Advance(time.Now())
		}
	}()
}

func startFollowing(t *testing.T, program string, args []string) *rig.Process {
	agent := rig.Start(t, program, args...)
	rig.Eventually(t, func() error {
		return rig.Unless(strings.Contains(agent.Output(), "following access logs"), "the agent says %s", agent.Output())
	})
	return agent
}

func TestRealProxiesDefaultLogsAreRefusedWithTheRemedy(t *testing.T) {
	t.Parallel()
	program := rig.Build(t, "agent", "leasemap-agent")
	for i, format := range []accesslog.Format{"nginx", "haproxy", "traefik"} {
		t.Run(string(format), func(t *testing.T) {
			g := newIngress(t, format, i+4)
			g.start(t, false)
			agent := rig.Start(t, program, "logs", "--to", rig.FreeAddress(t), "--dir", t.TempDir(), "--format", string(format), g.log)
			if err := agent.Wait(); err == nil || !strings.Contains(agent.Output(), format.Remedy()) {
				t.Errorf("%v: %s", err, agent.Output())
			}
		})
	}
}
