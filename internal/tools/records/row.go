package records

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"
	"unicode/utf8"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/wire"
)

// A row is a flow or a lease event as written, in whichever format.
type row struct {
	cells [fieldCount]cell
	from  [fieldCount]*column // The column that each cell came from.
	// read has a bit for each field that take was asked for. The others get a note.
	read uint64
}

// A cell is one value of a row, without the spaces around it.
type cell string

func (r *row) take(f field) cell {
	r.read |= 1 << f
	return r.cells[f]
}

// takeFirst takes the first of the fields that has a value.
func (r *row) takeFirst(fields ...field) cell {
	for _, f := range fields {
		if r.cells[f] != "" {
			return r.take(f)
		}
	}
	return ""
}

func (r *row) has(f field) bool { return r.cells[f] != "" }

func (r *row) kind() api.EventKind { return api.EventKind(strings.ToLower(string(r.cells[fieldKind]))) }

var eventKinds = []api.EventKind{api.Acquire, api.Release, api.Route, api.Unready, api.Ready}

func (r *row) isFlow() bool {
	return (r.has(fieldSrc) || r.has(fieldSrcIP) || r.has(fieldDst) || r.has(fieldDstIP)) && !slices.Contains(eventKinds, r.kind())
}

func (r *row) isEvent() bool { return r.has(fieldKind) || r.has(fieldAddress) }

// An origin is what a request's body says about all of its rows.
type origin struct{ source, network, local cell }

var errNeither = errors.New("this is neither a flow (time, src, dst) nor a lease event (kind, time, address)")

// addRow adds a flow or an event.
func (p *parser) addRow(r *row) error {
	switch {
	case r.isFlow():
		return p.addFlow(&p.flows, r, origin{})
	case r.isEvent():
		return p.addEvent(r, origin{})
	}
	return errNeither
}

// noteUnread is called once a row has been read without error.
func (p *parser) noteUnread(r *row) {
	for f := range fieldCount {
		if r.read&(1<<f) == 0 && r.has(f) {
			p.ignored.add(r.from[f].name)
		}
	}
}

func (p *parser) addFlow(to *scopedFlows, r *row, o origin) error {
	at, timeErr := p.recordTime(r.takeTime())
	// The source port never matters, so it may be left out.
	src, srcErr := endpoint("src", r.takeFirst(fieldSrc, fieldSrcIP, fieldSource), r.take(fieldSrcPort), r.read&(1<<fieldSrcIP) != 0, "0")
	dstAddress, dstPort := r.takeFirst(fieldDst, fieldDstIP), r.take(fieldDstPort)
	if dstPort == "" && r.has(fieldPort) && isBareAddress(dstAddress) {
		dstPort = r.take(fieldPort)
	}
	dst, dstErr := endpoint("dst", dstAddress, dstPort, !r.has(fieldDst), "")
	failed, failedErr := r.takeFailure()
	scope, scopeErr := p.scopeOf(r, o)
	f := api.Flow{Time: at, Src: src, Dst: dst, Failed: failed}
	if err := cmp.Or(timeErr, srcErr, dstErr, failedErr, scopeErr, f.Check()); err != nil {
		return err
	}
	to.add(scope, wire.FlowFrom(f))
	p.noteUnread(r)
	return nil
}

// verdicts has what firewalls and Zeek call a flow's fate, and whether that is a failure.
var verdicts = map[string]bool{
	"deny": true, "denied": true, "drop": true, "dropped": true, "reject": true, "rejected": true, "block": true, "blocked": true, "refused": true,
	"allow": false, "allowed": false, "accept": false, "accepted": false, "permit": false, "pass": false, "forwarded": false, "ok": false,
	"rej": true, "s0": true, "sf": false, "s1": false, "s2": false, "s3": false, "rsto": false, "rstr": false, "rstos0": true, "rstrh": false,
	"sh": true, "shr": false, "oth": false,
}

// takeFailure reads all that may say that a flow was no good call.
func (r *row) takeFailure() (bool, error) {
	failed, err := parseBool(fieldFailed, r.take(fieldFailed))
	reply, replyErr := parseBool(fieldReply, r.take(fieldReply))
	if reply {
		return false, fmt.Errorf("%s marks a reply, which would be drawn as a call; keep only the rows whose src opened the connection", r.from[fieldReply].name)
	}
	for _, f := range [...]field{fieldVerdict, fieldKind} {
		if !r.has(f) {
			continue
		}
		word := strings.ToLower(string(r.cells[f]))
		refused, known := verdicts[word]
		switch {
		case known: // UDP with no reply is not failed.
			r.take(f)
			failed = failed || refused && (word != "s0" || strings.EqualFold(string(r.take(fieldProtocol)), "tcp"))
		case (f == fieldVerdict || r.from[f].plain == "action") && !r.has(fieldFailed):
			return false, fmt.Errorf("%s %q may mean that the call failed; say so in a field named failed", r.from[f].name, r.cells[f])
		}
	}
	return failed, cmp.Or(err, replyErr)
}

// takeTime joins the date and the time of day, where each has a column.
func (r *row) takeTime() cell {
	when := r.takeFirst(fieldTime, fieldStart, fieldDate)
	if colon := strings.IndexByte(string(when), ':'); r.has(fieldDate) && (colon == 1 || colon == 2) {
		return r.take(fieldDate) + " " + when
	}
	return when
}

func (p *parser) addEvent(r *row, o origin) error {
	e := Event{Source: string(cmp.Or(r.take(fieldSource), o.source))}
	p.namesSources = p.namesSources || r.has(fieldSource)
	var timeErr, effectiveErr, scopeErr, sourceErr error
	e.Event.Time, timeErr = p.recordTime(r.takeTime())
	if r.has(fieldEffectiveFrom) {
		e.EffectiveFrom, effectiveErr = p.parseTime("effective_from", r.take(fieldEffectiveFrom))
	}
	e.Scope, scopeErr = p.scopeOf(r, o)
	if e.Source != "" {
		sourceErr = api.CheckName("source", e.Source)
	}
	kindErr := r.readKind(&e.Event)
	if err := cmp.Or(timeErr, effectiveErr, scopeErr, sourceErr, kindErr, e.Event.Check()); err != nil {
		return err
	}
	p.namesSources = p.namesSources || e.Event.UntilReleased
	p.events = append(p.events, e)
	if e.Event.Kind == api.Acquire && r.has(fieldEnd) {
		if err := p.addEnd(e, r.take(fieldEnd)); err != nil {
			return err
		}
	}
	p.noteUnread(r)
	return nil
}

// readKind sets the kind of an event, and the fields that go with it.
func (r *row) readKind(e *api.Event) error {
	// A release often repeats these from its acquire, and loses nothing by them.
	workload, service, role := r.take(fieldWorkload), r.take(fieldService), r.take(fieldRole)
	name, node, untilReleased := r.take(fieldName), r.take(fieldNode), r.take(fieldUntilReleased)
	var placeErr, otherErr error
	r.take(fieldKind)
	e.Kind = r.kind()
	if e.Kind == "" && (r.from[fieldKind] == nil && r.from[fieldStart] != nil || r.has(fieldEnd)) {
		e.Kind = api.Acquire // A row that is a whole lease.
	}
	for _, f := range [...]field{fieldPort, fieldLimit} {
		if r.has(f) && (e.Kind == api.Acquire && (f == fieldPort || !r.has(fieldEnd) || r.from[f].plain != "duration") || e.Kind == api.Release && f == fieldPort) {
			return fmt.Errorf("%s can't be part of a lease, which is of a whole address or prefix until its end; "+
				"a port of a shared address needs a gateway and a route", r.from[f].name)
		}
	}
	switch e.Kind {
	case "":
		return errors.New("kind is missing; it is acquire, release or route")
	case api.Acquire:
		e.Workload, e.Service, e.Role = string(workload), string(service), api.Role(strings.ToLower(string(role)))
		e.Name, e.Node = string(name), string(node)
		e.UntilReleased, otherErr = parseBool(fieldUntilReleased, untilReleased)
		placeErr = setAddress(e, r.take(fieldAddress))
	case api.Release:
		e.Workload = string(workload)
		placeErr = setAddress(e, r.take(fieldAddress))
	case api.Route:
		e.Service, e.Backend = string(service), string(r.take(fieldBackend))
		e.Port, placeErr = parsePort("", "port", r.take(fieldPort))
		e.BackendPort, otherErr = parsePort("backend", "_port", cmp.Or(r.take(fieldBackendPort), "0"))
	default:
		e.Service = string(service)
	}
	if strings.ContainsRune(e.Workload+e.Service+e.Backend+e.Name+e.Node, utf8.RuneError) {
		return errors.New("a name is not valid UTF-8; save the file as UTF-8")
	}
	return cmp.Or(placeErr, otherErr)
}

// addEnd adds the release that an acquire's end stands for.
func (p *parser) addEnd(acquire Event, end cell) error {
	at, err := p.parseTime("end", end)
	a := acquire.Event
	switch {
	case err != nil:
		return err
	case at.Before(a.Time):
		return fmt.Errorf("end %q is before the lease's start", end)
	case !p.NotAfter.IsZero() && at.After(p.NotAfter):
		return fmt.Errorf("end %q is in the future, and a cluster would refuse it; leave it empty while the lease lasts", end)
	}
	release := acquire
	release.Event = api.Event{Kind: api.Release, Time: at, Address: a.Address, Prefix: a.Prefix, Workload: a.Workload}
	p.events = append(p.events, release)
	return release.Event.Check()
}

func (o *Options) recordTime(c cell) (time.Time, error) {
	t, err := o.parseTime("time", c)
	if err == nil && !o.NotAfter.IsZero() && t.After(o.NotAfter) {
		err = fmt.Errorf("time %q is in the future, and a cluster would refuse it; check its zone", c)
	}
	return t, err
}
