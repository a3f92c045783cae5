package static

import (
	"cmp"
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
	// answered is, by family, the time of the last answer that had all of its addresses. A resolver may fail one family's queries alone.
	answered [len(families)]time.Time
	failing  bool
}

// families are the networks of a lookup, in the order of familyOf.
var families = [...]string{"ip4", "ip6"}

func familyOf(a netip.Addr) int {
	if a.Unmap().Is4() {
		return 0
	}
	return 1
}

// dropped reports whether an answer has lacked an address since the last that had it.
func (k *host) dropped(p netip.Prefix) bool { return k.seen[p].Before(k.answered[familyOf(p.Addr())]) }

// A lookup is what a resolver has said of a name.
type lookup struct {
	addresses []netip.Addr
	// whole says, by family, that the name has no others.
	whole [len(families)]bool
	err   error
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
			current[p] = current[p] || !k.dropped(p) && !seen.Before(expiry)
		}
	}
	resolved := map[string][]ledger.Address{}
	for name, k := range h.known {
		for p, seen := range k.seen {
			a := ledger.Address{Range: p, Basis: ledger.Heard, Written: hop.At(k.since[p])}
			switch expired, dropped := seen.Before(expiry), k.dropped(p); {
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
			if l := h.lookUp(ctx, name); ctx.Err() == nil {
				h.record(name, l)
			}
			return nil
		})
	}
	_ = lookups.Wait()
}

// lookUp asks for all of a name's addresses. That hides one family's failure behind the other's answer, so a
// family that is missing, and that the name has had, is asked for again by itself.
func (h *hosts) lookUp(ctx context.Context, name string) (l lookup) {
	ask := func(network string) ([]netip.Addr, error) {
		ctx, cancel := context.WithTimeout(ctx, lookupTimeout)
		defer cancel()
		return h.resolver.LookupNetIP(ctx, network, name)
	}
	if l.addresses, l.err = ask("ip"); l.err != nil && !hasNoAddress(l.err) {
		return l
	}
	for _, a := range l.addresses {
		l.whole[familyOf(a)] = true
	}
	for family, network := range families {
		if !l.whole[family] && h.hasSeen(name, family) {
			_, err := ask(network)
			if l.whole[family] = hasNoAddress(err); !l.whole[family] {
				l.err = cmp.Or(err, l.err)
			}
		}
	}
	return l
}

// hasNoAddress reports whether a lookup's error is an answer. After any other the name may still have its last addresses.
func hasNoAddress(err error) bool {
	var refusal *net.DNSError
	var ofAnotherFamily *net.AddrError
	return errors.As(err, &refusal) && refusal.IsNotFound || errors.As(err, &ofAnotherFamily)
}

func (h *hosts) hasSeen(name string, family int) bool {
	h.mu.Lock()
	defer h.mu.Unlock()
	if k := h.known[name]; k != nil {
		for p := range k.seen {
			if familyOf(p.Addr()) == family {
				return true
			}
		}
	}
	return false
}

// record keeps an answer. A name that fails loses its addresses as they expire, and does
// not hold the other leases up.
func (h *hosts) record(name string, l lookup) {
	h.mu.Lock()
	defer h.mu.Unlock()
	k, now := h.known[name], time.Now()
	if k == nil {
		return
	}
	if l.err != nil && !k.failing {
		h.log.Warn("a host name does not resolve, so its addresses will be unattributed", "host", name, "reason", l.err)
	}
	k.failing = l.err != nil
	for family, whole := range l.whole {
		if whole {
			k.answered[family], h.unsaved = now, true
		}
	}
	for _, a := range l.addresses {
		// Filtering resolvers answer 0.0.0.0 or loopback for every name that they block.
		if a.IsGlobalUnicast() {
			p := api.Range(a.WithZone(""))
			if now.Sub(k.seen[p]) > h.linger {
				k.since[p] = now
			}
			k.seen[p] = now
		}
	}
}

// ResolverAt returns a resolver that asks only the DNS server at IP:PORT.
func ResolverAt(server string) *net.Resolver {
	return &net.Resolver{PreferGo: true, Dial: func(ctx context.Context, network, _ string) (net.Conn, error) {
		return new(net.Dialer).DialContext(ctx, network, server)
	}}
}
