package static

import (
	"context"
	"log/slog"
	"net"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/net/dns/dnsmessage"

	"github.com/leasemap/leasemap/agent/internal/ledger"
	"github.com/leasemap/leasemap/agent/internal/rig"
	"github.com/leasemap/leasemap/api"
)

// A zone is a DNS server on loopback. It maps a name to its addresses, and fails for others.
type zone struct {
	sync.Map
	address string
	// failsA has it fail every query for IPv4 addresses, and answer the others.
	failsA atomic.Bool
}

func startZone(t *testing.T) *zone {
	conn, err := net.ListenPacket("udp", "127.0.0.1:0")
	rig.Check(t, err)
	t.Cleanup(func() { conn.Close() })
	z := &zone{address: conn.LocalAddr().String()}
	go func() {
		for packet := make([]byte, 1500); ; {
			n, from, err := conn.ReadFrom(packet)
			if err != nil {
				return
			}
			var m dnsmessage.Message
			if m.Unpack(packet[:n]) == nil && len(m.Questions) == 1 {
				reply, _ := z.answer(m.ID, m.Questions[0]).Pack()
				_, _ = conn.WriteTo(reply, from)
			}
		}
	}()
	return z
}

func (z *zone) set(name string, addresses ...string) { z.Store(name+".", addresses) }

func (z *zone) answer(id uint16, q dnsmessage.Question) *dnsmessage.Message {
	m := &dnsmessage.Message{Header: dnsmessage.Header{ID: id, Response: true, Authoritative: true}, Questions: []dnsmessage.Question{q}}
	addresses, ok := z.Load(q.Name.String())
	if !ok || q.Type == dnsmessage.TypeA && z.failsA.Load() {
		m.RCode = dnsmessage.RCodeServerFailure
		return m
	}
	if len(addresses.([]string)) == 0 {
		m.RCode = dnsmessage.RCodeNameError
	}
	header := dnsmessage.ResourceHeader{Name: q.Name, Class: q.Class}
	for _, text := range addresses.([]string) {
		if a := netip.MustParseAddr(text); a.Is4() && q.Type == dnsmessage.TypeA {
			m.Answers = append(m.Answers, dnsmessage.Resource{Header: header, Body: &dnsmessage.AResource{A: a.As4()}})
		} else if a.Is6() && q.Type == dnsmessage.TypeAAAA {
			m.Answers = append(m.Answers, dnsmessage.Resource{Header: header, Body: &dnsmessage.AAAAResource{AAAA: a.As16()}})
		}
	}
	return m
}

// follow runs a source on a file, and returns a function that waits for an owner.
func follow(t *testing.T, z *zone, linger time.Duration, text string) (*rig.Recorder, func(address, service string)) {
	return followAt(t, filepath.Join(t.TempDir(), "machines"), z, linger, text)
}

func followAt(t *testing.T, path string, z *zone, linger time.Duration, text string) (*rig.Recorder, func(address, service string)) {
	log, r := slog.New(slog.NewTextHandler(t.Output(), nil)), rig.NewRecorder(t)
	rig.Check(t, os.WriteFile(path, []byte(text), 0o600))
	s, err := New(path, ResolverAt(z.address), log)
	rig.Check(t, err)
	s.hosts.every, s.hosts.linger = 20*time.Millisecond, linger
	ctx, cancel := context.WithCancel(context.Background())
	done, dir := make(chan error), t.TempDir()
	go func() {
		done <- s.Run(ctx, ledger.Config{Client: r.Client, Source: "static", Dir: dir, Interval: 20 * time.Millisecond, Log: log})
	}()
	t.Cleanup(func() {
		cancel()
		rig.Check(t, <-done)
	})
	return r, func(address, service string) {
		t.Helper()
		rig.Eventually(t, func() error {
			got := r.Owner(address, time.Now()).Service
			return rig.Unless(got == service, "%s belongs to %s, want %s", address, got, service)
		})
	}
}

func TestHostKeepsTheAddressesThatItGivesInTurn(t *testing.T) {
	z := startZone(t)
	z.set("pay.example", "203.0.113.1", "2001:db8::1", "203.0.113.9")
	z.set("mail.example", "203.0.113.5")
	z.set("blocked.example", "0.0.0.0")
	r, await := follow(t, z, time.Hour, "pay.example payments\nmail.example mail\nblocked.example ads\nbroken.example broken\n203.0.113.9 db\n203.0.113.0/24 partner\n")
	await("203.0.113.1", "payments")
	await("2001:db8::1", "payments")
	await("203.0.113.9", "db")
	await("203.0.113.0/24", "partner")
	await("0.0.0.0", api.Unattributed)

	z.set("pay.example", "203.0.113.2")
	await("203.0.113.2", "payments")
	if e := r.Owner("203.0.113.1", time.Now()); e.Service != "payments" || e.Name != "pay.example" || e.Yields != api.YieldMeanwhile {
		t.Errorf("the host's earlier address has %+v", e)
	}
	z.set("mail.example", "203.0.113.1")
	await("203.0.113.1", "mail")
	z.set("mail.example", "203.0.113.2") // Both now give it, so a call may be for either.
	await("203.0.113.2", api.Unattributed)
}

func TestHostLosesAnAddressThatItNoLongerGives(t *testing.T) {
	z := startZone(t)
	z.set("pay.example", "203.0.113.1")
	r, await := follow(t, z, time.Second, "pay.example payments\n")
	await("203.0.113.1", "payments")
	z.set("pay.example", "203.0.113.2")
	await("203.0.113.2", "payments")
	await("203.0.113.1", api.Unattributed)

	z.Clear()
	await("203.0.113.2", api.Unattributed)
	failing := time.Now()
	rig.Eventually(t, func() error { return rig.Unless(r.Progress().After(failing), "a host that fails holds progress up") })
}

func TestOnlyAHostThatIsGoneGivesWayToTheNext(t *testing.T) {
	z := startZone(t)
	z.set("gone.example", "203.0.113.1")
	z.set("failing.example", "203.0.113.2")
	r, await := follow(t, z, time.Hour, "gone.example. gone\nfailing.example. failing\nnew.example. new\n")
	await("203.0.113.1", "gone")
	await("203.0.113.2", "failing")
	z.Delete("failing.example.")
	z.set("gone.example")
	z.set("new.example", "203.0.113.1", "203.0.113.2")
	await("203.0.113.1", "new")
	if claims := r.Claims("", "203.0.113.2", time.Now()); len(claims) != 2 {
		t.Errorf("an address that a failing host may still have has the claims %+v", claims)
	}
}

func TestHostIsFollowedWhileTheFileHasAMistake(t *testing.T) {
	z, path := startZone(t), filepath.Join(t.TempDir(), "machines")
	save := func(text string) {
		rig.Check(t, os.WriteFile(path+".new", []byte(text), 0o600))
		rig.Check(t, os.Rename(path+".new", path))
	}
	z.set("pay.example", "203.0.113.1")
	r, await := followAt(t, path, z, time.Second, "pay.example payments\n10.0.0.1,10.0.0.2 db\n")
	await("203.0.113.1", "payments")
	save("10.0.0.300 db\n")
	during := time.Now()
	z.set("pay.example", "203.0.113.2")
	await("203.0.113.2", "payments")
	await("203.0.113.1", api.Unattributed)
	await("10.0.0.2", "db")
	if r.Progress().After(during) {
		t.Errorf("it has stated progress to %v", r.Progress())
	}
	save("pay.example payments\n10.0.0.1 db\n")
	await("10.0.0.2", api.Unattributed)
	if host, line := r.Owner("203.0.113.1", during), r.Owner("10.0.0.2", during); host.Service != "payments" || line.Service != api.Unattributed {
		t.Errorf("during the mistake, the host's address has %+v, and one that was taken out has %+v", host, line)
	}
}

func TestFamilyWhoseQueriesFailKeepsItsAddressesFromRanges(t *testing.T) {
	for _, others := range [][]string{{"2001:db8::1"}, nil} {
		z, names := startZone(t), []string{"pay.example."}
		h := newHosts(ResolverAt(z.address), slog.New(slog.DiscardHandler))
		h.linger = 0 // Each answer has expired by the next.
		has := func() bool {
			h.resolve(t.Context(), names)
			return slices.ContainsFunc(h.addresses(t.Context(), names)[names[0]], func(a ledger.Address) bool { return a.Range.Addr().Is4() })
		}
		z.set("pay.example", append(others, "203.0.113.1")...)
		if !has() {
			t.Fatal("the host has no address")
		}
		if z.failsA.Store(true); !has() {
			t.Errorf("beside %v, a failed query has taken the address away", others)
		}
		z.set("pay.example", others...)
		if z.failsA.Store(false); has() {
			t.Errorf("beside %v, the address outlasts an answer that lacks it", others)
		}
	}
}
