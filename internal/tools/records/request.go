package records

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/leasemap/leasemap/api"
)

// These are the plain names of a request's members that are no field of a row.
var (
	requestMembers = []string{"flows", "events", "requests", "run", "seq", "lost", "blind"}
	// statements are about the sender, and an import makes its own.
	statements = []string{"completebefore", "now", "last", "clock", "instance", "eventsonly", "watchingsince", "clusterid", "listed", "relist", "askvacant", "askranges", "releaseonretire"}
)

// isRequest reports whether o is the body of a request, which may be a heartbeat.
func (o *object) isRequest() bool {
	if strings.HasPrefix(o.other("flows"), "[") || strings.HasPrefix(o.other("events"), "[") || strings.HasPrefix(o.other("requests"), "[") || o.other("claims") != "" && o.has(fieldSource) && !o.has(fieldTime) {
		return true
	}
	foreign := func(m member) bool {
		return !slices.Contains(requestMembers, m.plain) && !slices.Contains(statements, m.plain) && !slices.Contains(scopeMembers, m.plain)
	}
	return o.has(fieldSource) && !o.has(fieldTime) && !o.isEvent() && !slices.ContainsFunc(o.others, foreign)
}

func (p *parser) addRequest(o *object, line int, columns map[string]*column) error {
	if o.other("claims") != "" {
		return errors.New("this request has claims; send it to /v1/leases, or give its file to recompute with --claims")
	}
	from := origin{o.take(fieldSource), o.take(fieldNetwork), o.take(fieldLocal)}
	seq, seqErr := o.number("seq")
	lost, lostErr := o.number("lost")
	if err := cmp.Or(seqErr, lostErr); err != nil {
		return err
	}
	batch := namedBatch{name: batchName{strings.Clone(string(from.source)), strings.Clone(unquote(o.other("run"))), seq}, line: line}
	batch.missed = Missed{lost, strings.Clone(unquote(o.other("blind")))}
	earlier := len(p.events)
	err := cmp.Or(
		api.CheckBlind(batch.missed.Blind),
		p.readLogged(&batch, o.other("requests"), from),
		p.addList(o, "flows", columns, func(r *row) error { return p.addFlow(&batch.flows, r, from) }),
		p.addList(o, "events", columns, func(r *row) error { return p.addEvent(r, from) }))
	if err == nil && p.LeaseScopes && seq == 0 && len(batch.flows) == 0 {
		err = p.addScoped(o, from, p.events[earlier:])
	}
	if len(batch.flows)+len(batch.logged.requests) > 0 {
		p.requests = append(p.requests, batch)
	} else {
		p.missed.add(batch.missed)
	}
	p.noteUnread(&o.row)
	o.others = slices.DeleteFunc(o.others, func(m member) bool { return slices.Contains(requestMembers, m.plain) })
	return cmp.Or(err, p.noteOthers(o, nil))
}

// number reads a member that is no field, which is 0 if it is left out.
func (o *object) number(name string) (uint64, error) {
	n, err := strconv.ParseUint(cmp.Or(unquote(o.other(name)), "0"), 10, 64)
	if err != nil {
		return 0, fmt.Errorf("%s %.40s is not a whole number", name, o.other(name))
	}
	return n, nil
}

// addList gives each row of one of a request's lists to add.
func (p *parser) addList(request *object, name string, columns map[string]*column, add func(*row) error) error {
	list := request.other(name)
	switch {
	case list == "":
		return nil
	case list[0] != '[':
		return fmt.Errorf("%s must be a list, and is %.40s", name, list)
	}
	r := newObjectReader([]byte(list), columns)
	_, err := r.ReadToken()
	var o object
	for i := 0; err == nil && r.PeekKind() != ']'; i++ {
		if err = r.read(&o); err == nil {
			err = p.noteOthers(&o, add(&o.row))
		}
		if err != nil {
			return fmt.Errorf("%s[%d]: %w", name, i, err)
		}
	}
	return err
}
