package static

import (
	"context"
	"errors"
	"log/slog"
	"maps"
	"net"
	"net/netip"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/leasemap/leasemap/agent/internal/ledger"
	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/internal/base/wait"
)

const (
	resolveEvery  = 2 * time.Second
	lookupTimeout = 3 * time.Second
	maxLookups    = 64
	// linger is how long an address stays a host's after the last answer that had it.
	// Callers keep answers for about as long, and many hosts give only some of their
	// addresses in each.
	linger = time.Minute
)

// hosts keeps the addresses of host names up to date.
type hosts struct {
	resolver      *net.Resolver
	log           *slog.Logger
	every, linger time.Duration

	mu    sync.Mutex
	known map[string]*host
	// recalled holds what an earlier run had seen, until the names are first followed.
	recalled answers
	// unsaved is true if there has been an answer since the last save.
	unsaved bool
}

type host struct {
	// seen gives the time of the last answer that had each address.
	seen map[netip.Prefix]time.Time
	// since gives the time from which answers have had each address with no gap over linger. It lacks
	// those for which that was before this run.
	since map[netip.Prefix]time.Time
	// answered is the time of the last answer.
	answered time.Time
	failing  bool
}

func newHosts(resolver *net.Resolver, log *slog.Logger) *hosts {
	return &hosts{resolver: resolver, log: log, every: resolveEvery, linger: linger}
}

func (h *hosts) run(ctx context.Context) {
	for wait.For(ctx, h.every) {
		h.mu.Lock()
		names := slices.Collect(maps.Keys(h.known))
		h.mu.Unlock()
		h.resolve(ctx, names)
	}
}

// addresses makes names the ones that are followed, and returns their addresses. It waits only for the new ones.
// An address that lingers gives way to a host that has it now. One that has expired while its name had no answer may still be the host's.
func (h *hosts) addresses(ctx context.Context, names []string) map[string][]ledger.Address {
	h.resolve(ctx, h.follow(names))
	h.mu.Lock()
	defer h.mu.Unlock()
	current, expiry := map[netip.Prefix]bool{}, time.Now().Add(-h.linger)
	for _, k := range h.known {
		for p, seen := range k.seen {
			current[p] = current[p] || seen.Equal(k.answered) && !seen.Before(expiry)
		}
	}
	resolved := map[string][]ledger.Address{}
	for name, k := range h.known {
		for p, seen := range k.seen {
			a := ledger.Address{Range: p, Basis: ledger.Heard, Written: hop.At(k.since[p])}
			switch expired, dropped := seen.Before(expiry), seen.Before(k.answered); {
			case expired && dropped || current[p] && (expired || dropped):
				delete(k.seen, p)
				delete(k.since, p)
				continue
			case expired:
				a.Written = hop.Forever
			}
			resolved[name] = append(resolved[name], a)
		}
	}
	return resolved
}

// follow makes names the ones that are followed, and returns those that are new.
func (h *hosts) follow(names []string) (added []string) {
	h.mu.Lock()
	defer h.mu.Unlock()
	known := make(map[string]*host, len(names))
	for _, name := range names {
		known[name] = h.known[name]
		if known[name] == nil {
			known[name], added = &host{seen: map[netip.Prefix]time.Time{}, since: map[netip.Prefix]time.Time{}}, append(added, name)
			maps.Copy(known[name].seen, h.recalled[name])
		}
	}
	h.known, h.recalled = known, nil
	return added
}

func (h *hosts) resolve(ctx context.Context, names []string) {
	var lookups errgroup.Group
	lookups.SetLimit(maxLookups)
	for _, name := range names {
		lookups.Go(func() error {
			lookup, cancel := context.WithTimeout(ctx, lookupTimeout)
			defer cancel()
			answer, err := h.resolver.LookupNetIP(lookup, "ip", name)
			if ctx.Err() == nil {
				h.record(name, answer, err)
			}
			return nil
		})
	}
	_ = lookups.Wait()
}

// record keeps an answer. A name that fails loses its addresses as they expire, and does
// not hold the other leases up.
func (h *hosts) record(name string, answer []netip.Addr, err error) {
	h.mu.Lock()
	defer h.mu.Unlock()
	k := h.known[name]
	if k == nil {
		return
	}
	if err != nil && !k.failing {
		h.log.Warn("a host name does not resolve, so its addresses will be unattributed", "host", name, "reason", err)
	}
	// That a name has no address is an answer. After any other failure it may still have its last.
	var refusal *net.DNSError
	if k.failing = err != nil; k.failing && (!errors.As(err, &refusal) || !refusal.IsNotFound) {
		return
	}
	k.answered, h.unsaved = time.Now(), true
	for _, a := range answer {
		// Filtering resolvers answer 0.0.0.0 or loopback for every name that they block.
		if a.IsGlobalUnicast() {
			p := api.Range(a.WithZone(""))
			if k.answered.Sub(k.seen[p]) > h.linger {
				k.since[p] = k.answered
			}
			k.seen[p] = k.answered
		}
	}
}

// ResolverAt returns a resolver that asks only the DNS server at IP:PORT.
func ResolverAt(server string) *net.Resolver {
	return &net.Resolver{PreferGo: true, Dial: func(ctx context.Context, network, _ string) (net.Conn, error) {
		return new(net.Dialer).DialContext(ctx, network, server)
	}}
}
