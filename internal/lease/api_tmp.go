package lease

import (
	"iter"
	"net/netip"

	"github.com/leasemap/leasemap/internal/hop"
)

// The signatures below are final; their bodies follow in the next commit.

type Table struct{}
type Routes struct{}

func (t *Table) Timeline(dst []Span, a netip.Addr, v Position, from hop.Time) ([]Span, error) { return dst, nil }
func (t *Table) Changes(dst []Change, u, v Position) []Change { return dst }
func (t *Table) Addresses(dst []Change) []Change { return dst }
func (t *Table) Horizon() hop.Time { return 0 }
func (t *Table) Name(hop.ServiceID) string { return "" }
func (t *Table) Service(name string) (hop.ServiceID, bool) { return 0, false }

// Names returns every service's name, indexed by its id. The caller must not change it.
func (t *Table) Names() []string { return nil }
func (t *Table) Leased(hop.ServiceID) bool { return false }
func (t *Table) Routes(w hop.Window) *Routes { return nil }
func (t *Table) Whois(a netip.Addr, at hop.Time) (Holder, error) { return Holder{}, nil }

// History returns the holders that overlap [from, to), in order.
func (t *Table) History(a netip.Addr, from, to hop.Time) ([]Holder, error) { return nil, nil }

// RouteHistory returns the spans of s's ports that overlap [from, to), by port and then time.
func (t *Table) RouteHistory(s hop.ServiceID, from, to hop.Time) []RouteSpan { return nil }

// Size returns how many addresses and events are in memory, and how many archive files there are.
func (t *Table) Size() (addresses, events, files int) { return }

func (r *Routes) Lookup(s hop.ServiceID, port uint16) (backend hop.ServiceID, backendPort uint16, ok bool) { return }
func (r *Routes) Role(s hop.ServiceID) hop.Role { return 0 }

// All yields the routes by service and then port.
func (r *Routes) All() iter.Seq[Route] { return nil }

// NewTable returns an empty table. With a nil FS it must never be asked to archive.
// For tests of other packages: t := lease.NewTable(nil, ""); t.Apply(pos, lease.Pack(events), fixedBefore).
