package records

import (
	"cmp"
	"errors"
	"fmt"
	"net/netip"
	"strings"
	"unicode"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/wire"
)

// maxScopes bounds the scopes of one file's flows. Each has an open batch of up to 1 MB.
const maxScopes = 256

var errTooManyScopes = fmt.Errorf("the flows have over %d different pairs of network and local; split the file", maxScopes)

// scopedFlows holds flows by their scope, since a batch has only one.
type scopedFlows map[wire.Scope]*[]wire.Flow

func (s *scopedFlows) add(scope wire.Scope, f wire.Flow) {
	if *s == nil {
		*s = scopedFlows{}
	}
	flows := (*s)[scope]
	if flows == nil {
		flows = new([]wire.Flow)
		(*s)[scope] = flows
	}
	*flows = append(*flows, f)
}

// SetScope sets Scope from a network's name and lists of its ranges. There may be
// ranges and no name, for rows that name only their network.
func (o *Options) SetScope(network string, local []string) error {
	ranges, err := parseRanges(cell(strings.Join(local, ",")))
	o.Scope = api.Scope{Network: network, Local: ranges}
	switch {
	case err != nil:
		return fmt.Errorf("--%w", err)
	case network == "" && len(ranges) == 0:
		return nil
	case len(ranges) == 0:
		return errors.New("--network needs --local, the ranges that belong to it, such as 10.244.0.0/16")
	}
	return api.Scope{Network: cmp.Or(network, "any"), Local: ranges}.Check()
}

// scope returns that of records that can name none, as Hubble's.
func (o *Options) scope() wire.Scope { return wire.ScopeFrom(o.Scope) }

// scopeOf returns the scope that a row gives, or else its request, or else the options.
func (p *parser) scopeOf(r *row, o origin) (wire.Scope, error) {
	return p.scopeNamed(cmp.Or(r.take(fieldNetwork), o.network), cmp.Or(r.take(fieldLocal), o.local))
}

func (p *parser) scopeNamed(network, local cell) (wire.Scope, error) {
	if network == "" && local == "" && p.Scope.Network == "" {
		return "", nil
	}
	if known, ok := p.scopes[[2]cell{network, local}]; ok {
		return known, nil
	}
	ranges, err := parseRanges(local)
	if len(ranges) == 0 {
		ranges = p.Scope.Local
	}
	scope := api.Scope{Network: cmp.Or(string(network), p.Scope.Network), Local: ranges}
	if err == nil && len(ranges) == 0 {
		err = fmt.Errorf("network %.60q needs the ranges that belong to it; give them in the field local, or with --local", network)
	}
	if err := cmp.Or(err, scope.Check()); err != nil {
		return "", err
	}
	if p.scopes == nil {
		p.scopes = map[[2]cell]wire.Scope{}
	}
	p.scopes[[2]cell{network, local}] = wire.ScopeFrom(scope)
	return p.scopes[[2]cell{network, local}], nil
}

// parseRanges reads a JSON list of prefixes, or prefixes with spaces or punctuation between them.
func parseRanges(c cell) (ranges []netip.Prefix, _ error) {
	between := func(r rune) bool { return unicode.IsSpace(r) || strings.ContainsRune(`,;|[]"'`, r) }
	for text := range strings.FieldsFuncSeq(strings.ReplaceAll(string(c), `\/`, "/"), between) {
		prefix, err := netip.ParsePrefix(text)
		if err != nil {
			return nil, fmt.Errorf("local %.60q is not a prefix, such as 10.244.0.0/16", text)
		}
		ranges = append(ranges, prefix)
	}
	return ranges, nil
}
