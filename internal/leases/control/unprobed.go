package control

import (
	"maps"
	"slices"

	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/internal/base/progress"
)

const (
	// maxUnprobedSpans bounds a service's spans at 512 bytes. Beyond it the oldest are joined, so
	// that answers about the time between them warn when they need not, and never the other way.
	maxUnprobedSpans = 32
	// maxUnprobedNews bounds an entry's services. The next search finds the others again.
	maxUnprobedNews = 10_000
)

// Unprobed has, by service, the times in which it held an address on no machine with a probe. A span that has yet
// to be seen ending lasts to hop.Forever, and only such a span is ever shortened. Views and snapshots share the map,
// so it is replaced and never changed.
type Unprobed map[string]progress.Spans

// An UnprobedSearch has what a node found by comparing leases with the probes' machines.
type UnprobedSearch struct {
	// From is the time from which Found is complete.
	From  hop.Time
	Found Unprobed
}

// Revise returns a service's recorded spans with what was found.
func (s UnprobedSearch) Revise(recorded Unprobed, service string) progress.Spans {
	spans := recorded[service]
	if recorded.IsOpen(service) {
		last := len(spans) - 1
		spans = spans[:last:last].With(Span{From: spans[last].From, To: s.From})
	}
	for _, found := range s.Found[service] {
		spans = spans.With(found)
	}
	if over := len(spans) - maxUnprobedSpans; over > 0 {
		spans = spans.With(spans[0].Hull(spans[over]))
	}
	return spans
}

// IsOpen reports whether a service's last span has yet to be seen ending.
func (u Unprobed) IsOpen(service string) bool {
	spans := u[service]
	return len(spans) > 0 && spans[len(spans)-1].To == hop.Forever
}

// News returns the part of a search of all services that would change the record, or nil.
func (s UnprobedSearch) News(recorded Unprobed) *UnprobedSearch {
	news := Unprobed{}
	for _, services := range []Unprobed{s.Found, recorded} {
		for _, service := range slices.Sorted(maps.Keys(services)) {
			if len(news) < maxUnprobedNews && !slices.Equal(s.Revise(recorded, service), recorded[service]) {
				news[service] = s.Found[service]
			}
		}
	}
	if len(news) == 0 {
		return nil
	}
	return &UnprobedSearch{s.From, news}
}

// With returns the record once the services that the news names are revised.
func (u Unprobed) With(news UnprobedSearch) Unprobed {
	next := make(Unprobed, len(u))
	maps.Copy(next, u)
	for service := range news.Found {
		if next[service] = news.Revise(u, service); len(next[service]) == 0 {
			delete(next, service)
		}
	}
	return next
}

// since returns the spans that reach past t.
func (u Unprobed) since(t hop.Time) (next Unprobed) {
	for service, spans := range u {
		if spans = spans.Since(t); len(spans) > 0 {
			if next == nil {
				next = Unprobed{}
			}
			next[service] = spans
		}
	}
	return next
}

// logUnprobed proposes the news of each search once. If that fails, the next search has them again.
func (l *leader) logUnprobed() {
	config := &l.m.config
	if config.Unprobed == nil || config.Starved != nil && config.Starved() {
		return
	}
	if news := config.Unprobed(); news != nil {
		l.m.group.Propose(entry{Unprobed: news}.encode(), func([]byte, error) {})
	}
}
