package records

import (
	"cmp"
	"encoding/json"
	"fmt"
	"net/netip"
	"slices"
	"strings"
	"time"

	"github.com/leasemap/leasemap/api"
)

// scopeMembers are the plain names of a lease request's members that state its scope.
var scopeMembers = []string{"scope", "scoperanges", "scopeunbounded", "scopereserved"}

// A ScopedBody is what a lease request says that bears on reserving: its scope, and its events on ranges.
type ScopedBody struct {
	api.LeaseRequest
	// Progress is the latest complete_before of its source's earlier bodies in the file.
	Progress time.Time
}

// addScoped takes the scope out of a lease request's members, given the request's events.
func (p *parser) addScoped(o *object, from origin, events []Event) (err error) {
	body := api.LeaseRequest{Source: cmp.Or(strings.Clone(string(from.source)), DefaultSource)}
	var prefixes, ranges []string
	for i, into := range []any{&prefixes, &ranges, &body.Unbounded, &body.Reserved} {
		if text := o.other(scopeMembers[i]); text != "" && json.Unmarshal([]byte(text), into) != nil {
			return fmt.Errorf("%.40s does not state a scope; scope and scope_ranges are lists of prefixes, and the others true or false", text)
		}
	}
	for list, texts := range map[*[]netip.Prefix][]string{&body.Prefixes: prefixes, &body.Ranges: ranges} {
		if texts != nil {
			*list = make([]netip.Prefix, len(texts))
		}
		for i, text := range texts {
			if (*list)[i], err = api.ParseRange(text); err != nil {
				return fmt.Errorf("the scope: %w", err)
			}
		}
	}
	if text := o.other("completebefore"); text != "" {
		if body.CompleteBefore, err = p.parseTime("complete_before", cell(unquote(text))); err != nil {
			return err
		}
	}
	o.others = slices.DeleteFunc(o.others, func(m member) bool { return m.plain == "completebefore" || slices.Contains(scopeMembers, m.plain) })
	for _, e := range events {
		if e.Event.Prefix.IsValid() {
			body.Events = append(body.Events, api.Event{Time: e.Event.Time, Prefix: e.Event.Prefix})
		}
	}
	if body.IsStated() || len(body.Events) > 0 {
		scope, err := p.scopeNamed(from.network, from.local)
		if err == nil {
			body.Scope, err = scope.API()
		}
		if err != nil {
			return err
		}
	}
	p.scoped = append(p.scoped, body)
	return nil
}

// addScoped keeps those of a block's bodies that say more than their progress.
func (c *collector) addScoped(bodies []api.LeaseRequest) {
	for _, body := range bodies {
		before := c.progress[body.Source]
		if body.IsStated() || len(body.Events) > 0 {
			c.file.Scoped = append(c.file.Scoped, ScopedBody{body, before})
		}
		if body.CompleteBefore.After(before) {
			c.progress[body.Source] = body.CompleteBefore
		}
	}
}
