package upgrade

import (
	"errors"
	"fmt"
	"net/netip"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"syscall"
	"time"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/client"
	"github.com/leasemap/leasemap/internal/tools/local"
)

// The fixture "regions", of 0.6.0 and later, is two regions in mid-incident. This file tells that incident, window by window.
const (
	cacheFails, cacheRecovers = 3, 7
	dbFails                   = 12 // So do the requests to api.
	jobsRetired, batchSilent  = 14, 18
	storedWindows             = 24
	// After the upgrade, the silent source tells of a tenant from reportsBegin on.
	reportsBegin, dbRecovers, allWindows = 20, 28, 44

	callsEach = 20
	// Each of these is a source.
	batchSource, jobSource, probeSource, proxySource = "batch", "jobs", "probe", "proxy"
)

var regionNames = []string{"east", "west"}

func windowAt(n int) time.Time { return lastDay.Add(time.Duration(n) * window) }

// A site is one of those regions.
type site struct {
	*cluster
	number int
	// agent is the leasemap-agent that goes with the cluster's program, and agentDir has its files.
	agent, agentDir string
}

// hostsOfSite has the last two bytes of each service's address. The third says which source leases it.
var hostsOfSite = map[string][2]byte{
	"web": {0, 1}, "db": {0, 2}, "cache": {0, 3}, "door": {0, 4}, "api": {0, 5}, "blog": {0, 6}, "batch": {1, 1}, "job": {2, 1}, "printer": {3, 1},
}

func (s *site) name(service string) string { return regionNames[s.number] + "-" + service }

func (s *site) address(service string) netip.Addr {
	host := hostsOfSite[service]
	return netip.AddrFrom4([4]byte{10, byte(s.number), host[0], host[1]})
}

func (s *site) port(service string) netip.AddrPort { return netip.AddrPortFrom(s.address(service), 80) }

func (s *site) scopeOf(service string) api.LeaseScope {
	return api.LeaseScope{Prefixes: []netip.Prefix{netip.PrefixFrom(s.address(service), 24).Masked()}}
}

func (s *site) peer() *site { return &site{number: 1 - s.number} }

// leaseAll begins the incident.
func (s *site) leaseAll() {
	var events []api.Event
	for _, service := range []string{"web", "db", "cache", "api", "blog"} {
		events = append(events, acquire(firstDay, s.address(service), s.name(service), ""))
	}
	s.sendLeases(api.LeaseRequest{
		Source: scheduler, LeaseScope: s.scopeOf("web"), Events: append(events, acquire(firstDay, s.address("door"), s.name("door"), api.RoleGateway)),
		Services: []api.ServiceLabels{{Service: s.name("db"), Labels: api.Labels{Team: "data", Tier: "1"}}},
	})
	s.sendLeases(api.LeaseRequest{Source: batchSource, LeaseScope: s.scopeOf("batch"), Events: []api.Event{acquire(firstDay, s.address("batch"), s.name("batch"), "")}})
	s.sendLeases(api.LeaseRequest{
		Source: jobSource, LeaseScope: s.scopeOf("job"), Run: "run", Open: true, Events: []api.Event{},
		Claims: []api.Claim{claim(s.address("job"), s.name("job"))}, CompleteBefore: windowAt(jobsRetired),
	})
	s.check(s.client.ChangeExpectedFailure(s.ctx(), api.ExpectedFailureChange{
		Action: api.AddExpected, ExpectedFailure: api.ExpectedFailure{Caller: s.name("web"), Callee: s.name("cache"), Why: "it is optional"},
	}))
}

func (s *site) flowsOf(n int) (flows []api.Flow) {
	call := func(from string, to netip.AddrPort, failed bool) {
		for i := range callsEach {
			at := windowAt(n).Add(time.Duration(i) * window / callsEach)
			flows = append(flows, api.Flow{Time: at, Src: netip.AddrPortFrom(s.address(from), uint16(30000+len(flows))), Dst: to, Failed: failed})
		}
	}
	call("web", s.port("db"), dbFails <= n && n < dbRecovers)
	call("web", s.port("cache"), cacheFails <= n && n < cacheRecovers)
	call("web", s.peer().port("blog"), false)
	call("batch", s.port("blog"), false)
	call("job", s.port("blog"), false)
	return flows
}

func (s *site) requestsOf(n int, backend string, status uint16) (requests []api.Request) {
	for i := range callsEach {
		requests = append(requests, api.Request{
			Time: windowAt(n).Add(time.Second + time.Duration(i)*100*time.Millisecond), Status: status, Upstream: backend, Seconds: 0.3,
			Src: netip.AddrPortFrom(s.address("web"), uint16(40000+i)), Dst: s.port("door"), Backend: s.port(backend),
		})
	}
	return requests
}

// play sends the calls of some windows, and the progress of all sources but the silent and the retired one.
func (s *site) play(from, to int) {
	for n := from; n < to; n++ {
		status := uint16(200)
		if dbFails <= n && n < dbRecovers {
			status = 503
		}
		flows, requests := s.nextBatch(probeSource, s.flowsOf(n)), s.nextBatch(proxySource, nil)
		requests.Requests = s.requestsOf(n, "api", status)
		flows.CompleteBefore, requests.CompleteBefore = windowAt(n+1), windowAt(n+1)
		s.send(false, flows, requests)
	}
	s.sendLeases(api.LeaseRequest{Source: scheduler, CompleteBefore: windowAt(to), Events: []api.Event{}})
}

// spoolRequests leaves a window's requests in a spool, or with no window sends what that has.
func (s *site) spoolRequests(windows ...int) {
	probe := must(s.client.NewProbe(client.ProbeConfig{Source: spooledSource, SpoolDir: filepath.Join(s.agentDir, spoolDir)}))
	for _, n := range windows {
		s.check(errors.Join(probe.AddRequests(s.ctx(), s.requestsOf(n, "cache", 200)...), probe.Sync(s.ctx())))
	}
	if len(windows) == 0 {
		s.check(probe.Close(s.ctx()))
	} else {
		s.check(probe.Stop())
	}
}

// logRequests adds a window's lines to the proxy's access log.
func (s *site) logRequests(n int) {
	path := filepath.Join(s.agentDir, "access.log")
	text, _ := os.ReadFile(path)
	for i := range callsEach {
		text = fmt.Appendf(text, "%s - - [%s] \"GET / HTTP/1.1\" 200 2 \"-\" \"-\" 81 0.002 [blog] [] %s 2 0.002 200 %032x\n",
			s.address("web"), windowAt(n).Add(5*time.Second).Format("02/Jan/2006:15:04:05 -0700"), s.port("blog"), n*callsEach+i)
	}
	s.check(os.WriteFile(path, text, 0o600))
}

// startAgent runs one until its result is called, which gives it a signal.
func (s *site) startAgent(command string, args ...string) (stop func(syscall.Signal)) {
	args = slices.Concat([]string{command, "--source", command, "--dir", filepath.Join(s.agentDir, command), "--to", s.Addr(0)}, args)
	cmd := exec.CommandContext(s.t.Context(), s.agent, args...)
	cmd.SysProcAttr, cmd.Stderr = local.Background(true), s.t.Output()
	s.check(cmd.Start())
	return func(signal syscall.Signal) {
		s.check(cmd.Process.Signal(signal))
		_ = cmd.Wait()
	}
}

func (s *site) startLogReader() (stop func(syscall.Signal)) {
	return s.startAgent("logs", "--format", "nginx", "--from-start", "--address", s.address("door").String(), filepath.Join(s.agentDir, "access.log"))
}

// startStatic returns once the agent has leased the printer's address to a service.
func (s *site) startStatic(service string) (stop func(syscall.Signal)) {
	hosts := filepath.Join(s.agentDir, "hosts")
	s.check(os.WriteFile(hosts, fmt.Appendln(nil, s.address("printer"), service), 0o600))
	stop = s.startAgent("static", hosts)
	s.eventually(func() error {
		a, err := s.client.Whois(s.ctx(), s.address("printer"), time.Now())
		if err == nil && a.Service != service {
			err = fmt.Errorf("the printer's address is not %s's: %+v", service, a)
		}
		return err
	})
	return stop
}
