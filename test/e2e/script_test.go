package e2e

import (
	"fmt"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/leasemap/leasemap/api"
)

// A script is some records in arrival order, and the answer that they must give in
// any order. Its lines are these, with times in seconds:
//
//	acquire TIME ADDRESS WORKLOAD SERVICE [ROLE]
//	release TIME ADDRESS WORKLOAD
//	route   TIME SERVICE PORT BACKEND BACKEND_PORT
//	flow    TIME SRC DST:PORT
//	edge    CALLER CALLEE FLOWS [VIA,VIA]
//	relay   CALLER CALLEE FLOWS
type script struct {
	name    string
	records [][]string
	want    []string
}

func readScripts(t *testing.T, dir string) (scripts []script) {
	t.Helper()
	for _, file := range must(filepath.Glob(filepath.Join(dir, "*.txt"))) {
		s := script{name: filepath.Base(file)}
		for line := range strings.Lines(string(must(os.ReadFile(file)))) {
			switch words := strings.Fields(line); {
			case len(words) == 0 || words[0][0] == '#':
			case words[0] == "edge" || words[0] == "relay":
				s.want = append(s.want, strings.Join(words, " "))
			default:
				s.records = append(s.records, words)
			}
		}
		slices.Sort(s.want)
		scripts = append(scripts, s)
	}
	if len(scripts) == 0 {
		t.Fatalf("%s has no scripts", dir)
	}
	return scripts
}

// A stage is a time and a set of names that no other performance of a script uses.
type stage struct {
	start  time.Time
	number byte
}

func (s stage) prefix() string { return fmt.Sprint("s", s.number, "-") }

// address keeps the end of an address, and its family.
func (s stage) address(a netip.Addr) netip.Addr {
	b := a.As16()
	if a.Is6() && !a.Is4In6() {
		b[7] = s.number
		return netip.AddrFrom16(b)
	}
	if b[13] = s.number; a.Is4() {
		return netip.AddrFrom16(b).Unmap()
	}
	return netip.AddrFrom16(b)
}

func (s stage) time(seconds string) time.Time {
	return s.start.Add(must(time.ParseDuration(seconds + "s")))
}

func port(text string) uint16 { return uint16(must(strconv.ParseUint(text, 10, 16))) }

func (s stage) flow(words []string) api.Flow {
	dst := netip.MustParseAddrPort(words[3])
	return api.Flow{
		Time: s.time(words[1]), Src: netip.AddrPortFrom(s.address(netip.MustParseAddr(words[2])), 40000),
		Dst: netip.AddrPortFrom(s.address(dst.Addr()), dst.Port()),
	}
}

func (s stage) event(words []string) api.Event {
	e := api.Event{Kind: api.EventKind(words[0]), Time: s.time(words[1])}
	if e.Kind == api.Route {
		e.Service, e.Port, e.Backend, e.BackendPort = s.prefix()+words[2], port(words[3]), s.prefix()+words[4], port(words[5])
		return e
	}
	e.Address, e.Workload = s.address(netip.MustParseAddr(words[2])), s.prefix()+words[3]
	if len(words) > 4 {
		e.Service = s.prefix() + words[4]
	}
	if len(words) > 5 {
		e.Role = api.Role(words[5])
	}
	return e
}

// lines retells an answer in a script's words.
func (s stage) lines(a api.EdgesAnswer) (lines []string) {
	add := func(words ...any) {
		lines = append(lines, strings.ReplaceAll(strings.TrimSpace(fmt.Sprintln(words...)), s.prefix(), ""))
	}
	for _, e := range a.Edges {
		add("edge", e.Caller, e.Callee, e.Flows, strings.Join(e.Via, ","))
	}
	for _, r := range a.Relays {
		add("relay", r.Caller, r.Callee, r.Flows)
	}
	slices.Sort(lines)
	return lines
}
