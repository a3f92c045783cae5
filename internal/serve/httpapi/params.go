package httpapi

import (
	"context"
	"maps"
	"math"
	"net/netip"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/query"
)

// params reads a request's parameters, and remembers the first that is wrong. An
// empty value is the same as none.
type params struct {
	values  url.Values
	refusal *api.Error
	// wanted ends once nobody waits for the answer. It is set just before that is computed.
	wanted context.Context
	// visit, unless nil, is the question's to its gate.
	visit *visit
}

// parseParams refuses parameters that the route doesn't know: a misspelt filter
// would otherwise widen the question in silence. Cache busters start with "_".
func parseParams(rawQuery string, known []string) *params {
	values, err := url.ParseQuery(rawQuery)
	p := &params{values: values}
	if err != nil {
		p.fail("the query string: %v", err)
	}
	for _, name := range slices.Sorted(maps.Keys(values)) {
		switch {
		case strings.HasPrefix(name, "_"):
		case !slices.Contains(known, name):
			p.fail("unknown parameter %.60q; this path takes: %s", name, strings.Join(known, ", "))
		case len(values[name]) > 1 && name != "through":
			p.fail("%s is given more than once", name)
		}
	}
	return p
}

func (p *params) fail(format string, args ...any) {
	if p.refusal == nil {
		p.refusal = api.Errorf(api.CodeInvalid, format, args...)
	}
}

func (p *params) text(name string) string {
	text := p.values.Get(name)
	if len(text) > api.MaxNameBytes {
		p.fail("%s is over %d bytes long", name, api.MaxNameBytes)
	}
	return text
}

func (p *params) through() []string {
	names := p.values["through"]
	if len(names) > api.MaxThrough || slices.ContainsFunc(names, func(name string) bool { return len(name) > api.MaxNameBytes }) {
		p.fail("through takes up to %d names or patterns, of up to %d bytes", api.MaxThrough, api.MaxNameBytes)
	}
	return names
}

func (p *params) required(name string) string {
	text := p.text(name)
	if text == "" {
		p.fail("%s is missing", name)
	}
	return text
}

func oneOf[T ~string](p *params, name string, choices ...T) T {
	text := T(p.text(name))
	if text != "" && !slices.Contains(choices, text) {
		p.fail("%s %q is not one of %v", name, text, choices)
	}
	return text
}

// count reads a whole number from least to most.
func (p *params) count(name string, fallback, least, most int) int {
	text := p.text(name)
	if text == "" {
		return fallback
	}
	n, err := strconv.Atoi(text)
	if err != nil || n < least || n > most {
		p.fail("%s %q is not a whole number from %d to %d", name, text, least, most)
	}
	return n
}

func (p *params) limit() int { return p.count("limit", api.DefaultLimit, 0, math.MaxInt32) }

// cappedLimit is for lists that have no "all": 0 and anything larger give the most.
func (p *params) cappedLimit(fallback, most int) int {
	if n := p.count("limit", fallback, 0, math.MaxInt32); n > 0 {
		return min(n, most)
	}
	return most
}

func (p *params) factor() float64 {
	text := p.text("factor")
	if text == "" {
		return query.DefaultFactor
	}
	f, err := strconv.ParseFloat(text, 64)
	if err != nil || math.IsNaN(f) || f <= 1 {
		p.fail("factor %q is not a number above 1", text)
	}
	return f
}

func (p *params) time(name string) time.Time {
	text := p.text(name)
	if text == "" {
		return time.Time{}
	}
	// An offset's "+" that was not escaped arrives as a space.
	t, err := parseTime([]byte(strings.ReplaceAll(text, " ", "+")))
	if err != nil {
		p.fail("%s: %v", name, err)
	}
	if epoch := time.Unix(0, 0); t.Before(epoch) {
		return epoch
	}
	return t
}

func (p *params) address() query.Address {
	text := p.required("address")
	a, err := netip.ParseAddr(text)
	if err != nil || a.Zone() != "" {
		p.fail("address %q is not an IP address without a port or zone", text)
	}
	return query.Address{IP: a.Unmap(), Network: p.text("network")}
}

func (p *params) timeRange() query.Range {
	r := query.Range{From: p.time("from"), To: p.time("to")}
	text := p.text("since")
	if text == "" {
		return r
	}
	var err error
	if r.Since, err = api.ParseSince(text); err != nil {
		p.fail("since: %v", err)
	}
	if !r.From.IsZero() {
		p.fail("give from or since, not both")
	}
	return r
}

func (p *params) regions() query.RegionFilter {
	return query.RegionFilter{CallerRegion: p.text("caller_region"), CalleeRegion: p.text("callee_region"), Region: p.text("region")}
}

func (p *params) labels() query.LabelFilter {
	read := func(prefix string) api.Labels {
		return api.Labels{Team: p.text(prefix + "team"), Tier: p.text(prefix + "tier")}
	}
	return query.LabelFilter{CallerLabels: read("caller_"), CalleeLabels: read("callee_"), Listed: read("")}
}

func (p *params) filter(limit int) query.Filter {
	return query.Filter{
		Caller: p.text("caller"), Callee: p.text("callee"), Range: p.timeRange(), Limit: limit, RegionFilter: p.regions(), LabelFilter: p.labels(),
		Match: p.text("match"), Latest: oneOf(p, "latest", "true", "false") == "true",
	}
}
