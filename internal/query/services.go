package query

import (
	"slices"
	"sort"
	"strings"
	"sync"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/internal/leases/control"
	"github.com/leasemap/leasemap/internal/leases/lease"
	"github.com/leasemap/leasemap/internal/query/search"
)

// leasedNames keeps an index of the services that a lease has named.
type leasedNames struct {
	mu    sync.Mutex
	pages []*lease.NamePage // What the index was made from. It reads them, so they are replaced whole.
	index *search.Index
	// regional means that it leaves out the names that stand for other regions' services.
	regional bool
}

// current brings the index up to date with the table, and returns it.
func (l *leasedNames) current(view *control.View, table *lease.Table) *search.Index {
	l.mu.Lock()
	defer l.mu.Unlock()
	if isRegional(view) && !l.regional {
		l.pages, l.index, l.regional = nil, &search.Index{}, true
	}
	listed := func(page *lease.NamePage, k int) bool {
		return page.Leased(k) && (!l.regional || !strings.HasPrefix(page.Name(k), api.RegionPrefix))
	}
	names := table.Names()
	var pages []*lease.NamePage
	var removed, added []search.Name
	for i := range max(len(l.pages), (names.Len()+lease.PageNames-1)/lease.PageNames) {
		var was *lease.NamePage
		if i < len(l.pages) {
			was = l.pages[i]
		}
		is := names.Page(i)
		if is == was {
			continue
		}
		if pages == nil {
			pages = append(pages, l.pages...)
		}
		pages = append(pages, make([]*lease.NamePage, max(0, i+1-len(pages)))...)
		pages[i] = is
		for k := range lease.PageNames {
			id, same := hop.ServiceID(i*lease.PageNames+k), was.Leased(k) && is.Leased(k) && was.Name(k) == is.Name(k)
			if listed(was, k) && !same {
				removed = append(removed, search.Name{ID: id, Name: was.Name(k)})
			}
			if listed(is, k) && !same {
				added = append(added, search.Name{ID: id, Name: is.Name(k)})
			}
		}
	}
	if pages != nil {
		l.pages, l.index = pages, l.index.With(removed, added, func(id hop.ServiceID) string {
			return pages[id/lease.PageNames].Name(int(id % lease.PageNames))
		})
	}
	return l.index
}

// IndexNames does now what the next search would have to: after a start, about a second's
// work for each million names.
func (e *Engine) IndexNames() {
	if view, table := e.state(); table != nil {
		e.leased.current(view, table)
	}
}

// Services searches this cluster's own names.
func (e *Engine) Services(typed string, limit int) *api.ServicesAnswer {
	view, table := e.state()
	a := &api.ServicesAnswer{Services: []api.Service{}, Suggestions: []string{}, Awaited: awaited(view)}
	a.Warnings, _ = e.leaseWarnings(view, 0)
	if view == nil {
		return a
	}
	index, routes := e.leased.current(view, table), table.Routes(view.Clock.Window())
	var found []search.Name
	found, a.Total = index.Find(typed, limit)
	for _, n := range found {
		a.Services = append(a.Services, api.Service{Name: n.Name, Role: roleNames[routes.Role(n.ID)]})
	}
	if a.Total == 0 {
		a.Suggestions = append(a.Suggestions, suggest(index, typed)...)
	}
	return a
}

var roleNames = map[hop.Role]api.Role{hop.Plain: api.RoleService, hop.Proxy: api.RoleProxy, hop.Gateway: api.RoleGateway, hop.VirtualIP: api.RoleFront}

// suggestions returns names like the first one asked about that no lease has used.
func (e *Engine) suggestions(r *reading) []string {
	if len(r.unknown) == 0 {
		return nil
	}
	if r.merged != nil {
		return r.merged.suggestions
	}
	return suggest(e.leased.current(r.view, r.table), strings.ReplaceAll(r.unknown[0], api.Wildcard, ""))
}

const (
	minStem         = 3 // Letters.
	stemSuggestions = 3
)

// suggest returns names like typed or, if there are none, itself without its namespace and those that have its start in them:
// first its whole words, and then as many letters as any name has.
func suggest(index *search.Index, typed string) []string {
	names := index.Suggest(typed)
	if len(names) > 0 {
		return names
	}
	if _, rest, has := strings.Cut(typed, "/"); has {
		if found, _ := index.Find(rest, 1); len(found) > 0 && found[0].Name == rest {
			names = append(names, rest)
		}
	}
	letters := []rune(typed)
	n := sort.Search(len(letters), func(i int) bool {
		_, total := index.Find(string(letters[:i+1]), 1)
		return total == 0
	})
	const separators = "-_./: "
	words := string(letters[:min(n+1, len(letters))])
	for _, stem := range []string{words[:max(0, strings.LastIndexAny(words, separators))], string(letters[:n])} {
		if len(stem) < minStem {
			continue
		}
		found, _ := index.Find(stem, stemSuggestions)
		for _, name := range found {
			if !slices.Contains(names, name.Name) {
				names = append(names, name.Name)
			}
		}
	}
	return names
}
