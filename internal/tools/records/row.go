package records

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"
	"unicode/utf8"

	"github.com/cespare/xxhash/v2"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/wire"
)

// A row is a flow or a lease event as written, in whichever format.
type row struct {
	cells [fieldCount]cell
	from  [fieldCount]*column // The column that each cell came from.
	// read has a bit for each field that take was asked for. The others get a note.
	read uint64
	// rivals has the values of a field's further names, if it readsAll.
	rivals []rival
}

type rival struct {
	*column
	value cell
	read  bool
}

// addRival keeps a value that another name outranks. It stands in for an end or a protocol that is left empty.
func (r *row) addRival(c *column, value cell) {
	switch f := c.field; {
	case value == "":
	case (f == fieldEnd || f == fieldProtocol) && (!r.has(f) || c.rank < r.from[f].rank):
		outranked, was := r.from[f], r.cells[f]
		r.cells[f], r.from[f] = value, c
		r.addRival(outranked, was)
	default:
		r.rivals = append(r.rivals, rival{column: c, value: value})
	}
}

// takeEach gives each value of a field to use, which reports whether it had an effect.
func (r *row) takeEach(f field, use func(*column, cell) (bool, error)) (err error) {
	used := false
	if r.has(f) {
		if used, err = use(r.from[f], r.cells[f]); used {
			r.take(f)
		}
	}
	for i := 0; i < len(r.rivals) && err == nil; i++ {
		if other := &r.rivals[i]; other.field == f {
			other.read, err = use(other.column, other.value)
		}
	}
	return err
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
	for _, other := range r.rivals {
		if !other.read {
			p.ignored.add(other.name)
		}
	}
}

func (p *parser) addFlow(to *scopedFlows, r *row, o origin) error {
	at, timeErr := p.timeOf(r, true)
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
	kindErr := r.takeRecordKind(&f)
	err, inBody := cmp.Or(timeErr, srcErr, dstErr, failedErr, kindErr, scopeErr, f.Check(), r.checkEnds(f)), to != &p.flows
	switch shown := r.withoutOpener(f); {
	case isICMP[strings.ToLower(string(r.cells[fieldProtocol]))]: // Its ports are a type and a code, and an error's sender calls nobody.
		if p.icmpRows++; err == nil && !inBody {
			apart, skipped := p.setApart(scope, r, f, Release050)
			apart.unlisted = append(apart.unlisted, skipped.Row)
		}
		return nil
	case err != nil:
		return err
	// Zeek's OTH says that no opener was seen, and takes whoever spoke first. That needs the ports' support.
	case f.Counts() && !f.Failed && portClass(f.Src.Port()) <= portClass(f.Dst.Port()) && r.saysMidstream():
		if !inBody {
			p.setApart(scope, r, f, Release050)
		}
		f.Undirected = true
		to.add(scope, wire.FlowFrom(f))
	case f.Counts() && shown != f:
		if !inBody {
			p.setApart(scope, r, f, Release060)
		}
		to.add(scope, wire.FlowFrom(shown))
	case r.isReport(f) && !inBody:
		r.take(fieldObserver)
		apart, report := p.setApart(scope, r, f, ThisRelease)
		apart.reports, apart.unlisted = append(apart.reports, report), append(apart.unlisted, report.Row)
	case r.has(fieldObserver) && f.Counts() && !inBody:
		if p.portless == nil {
			p.portless = map[wire.Scope][]report{}
		}
		p.portless[scope] = append(p.portless[scope], report{Flow: wire.FlowFrom(f), observer: xxhash.Sum64String(string(r.take(fieldObserver)))})
		fallthrough
	default:
		to.add(scope, wire.FlowFrom(f))
	}
	if r.has(fieldSampling) {
		p.noteSampling(r)
	}
	p.noteUnread(r)
	return nil
}

func (r *row) isReport(f api.Flow) bool {
	return r.has(fieldObserver) && f.Src.Port() != 0 && f.Counts()
}

// setApart keeps the next row of a scope for the readings of the releases up to one, and returns it with its number in the block.
func (p *parser) setApart(scope wire.Scope, r *row, f api.Flow, until Release) (*rowsApart, report) {
	if p.apart == nil {
		p.apart = map[wire.Scope]*rowsApart{}
	}
	if p.apart[scope] == nil {
		p.apart[scope] = new(rowsApart)
	}
	apart, next := p.apart[scope], report{Flow: wire.FlowFrom(f)}
	if next.Row = len(apart.unlisted); p.flows[scope] != nil {
		next.Row += len(*p.flows[scope])
	}
	if r.isReport(f) {
		next.observer = xxhash.Sum64String(string(r.cells[fieldObserver]))
	}
	apart.former = append(apart.former, formerRow{next.Flow, next.observer, next.Row, until})
	return apart, next
}

// takeRecordKind marks a witness or an undirected flow. Other tools have kinds of their own, and those are flows.
func (r *row) takeRecordKind(f *api.Flow) (err error) {
	switch api.RecordKind(r.kind()) {
	case api.KindFlow:
		r.take(fieldKind)
	case api.KindWitness:
		r.take(fieldKind)
		f.Kind = api.KindWitness
		if f.Translated, err = parseBool(fieldTranslated, r.take(fieldTranslated)); err != nil {
			return err
		}
	}
	f.Undirected, err = parseBool(fieldUndirected, r.take(fieldUndirected))
	return err
}

func (r *row) saysMidstream() (midstream bool) {
	_ = r.takeEach(fieldVerdict, func(_ *column, value cell) (bool, error) {
		_, known := verdicts[strings.ToLower(string(value))]
		midstream = midstream || strings.EqualFold(string(value), "oth")
		return known, nil
	})
	return midstream
}

// withoutOpener returns what a row of Zeek's shows, if its history has neither a SYN nor the answer to one. Zeek begins a row for each
// late FIN or reset of a connection that it has forgotten, takes the sender for the caller, and gives it the state of a handshake that failed.
func (r *row) withoutOpener(f api.Flow) api.Flow {
	if !r.has(fieldHistory) || !r.has(fieldVerdict) || r.from[fieldVerdict].plain != "connstate" {
		return f
	}
	state := strings.ToLower(string(r.cells[fieldVerdict]))
	tcp, named := isTCP[strings.ToLower(string(r.cells[fieldProtocol]))]
	if strings.ContainsAny(string(r.take(fieldHistory)), "Sh") || !tcp && (named || !verdicts[state]) {
		return f
	}
	if verdicts[state] {
		r.cells[fieldVerdict] = ""
		f.Failed, _ = r.takeFailure() // Another field may say so.
		r.cells[fieldVerdict] = cell(state)
	}
	switch onlyEnds := verdicts[state] || state == "shr" || state == "rstrh"; {
	case f.Failed:
	case portClass(f.Src.Port()) <= portClass(f.Dst.Port()):
		f.Undirected = true
	case onlyEnds:
		f.Kind = api.KindWitness
	}
	return f
}

// verdicts has what firewalls and Zeek call a flow's fate, and whether that is a failure.
var verdicts = map[string]bool{
	"deny": true, "denied": true, "drop": true, "dropped": true, "reject": true, "rejected": true, "block": true, "blocked": true, "refused": true,
	"allow": false, "allowed": false, "accept": false, "accepted": false, "permit": false, "pass": false, "forwarded": false, "ok": false,
	"rej": true, "s0": true, "sf": false, "s1": false, "s2": false, "s3": false, "rsto": false, "rstr": false, "rstos0": true, "rstrh": false,
	"sh": true, "shr": false, "oth": false,
}

var isTCP = map[string]bool{"tcp": true, "6": true, "udp": false, "17": false}

var isICMP = map[string]bool{"icmp": true, "icmpv4": true, "1": true, "icmp6": true, "icmpv6": true, "ipv6-icmp": true, "58": true}

// takeFailure reads all that may say that a flow was no good call.
func (r *row) takeFailure() (bool, error) {
	failed, err := parseBool(fieldFailed, r.take(fieldFailed))
	replyErr := r.takeEach(fieldReply, func(c *column, value cell) (bool, error) {
		reply, err := parseBool(fieldReply, value)
		switch {
		case reply:
			return true, fmt.Errorf("%s marks a reply, which would be drawn as a call; keep only the rows whose src opened the connection", c.name)
		case c == r.from[fieldReply]:
			return true, err
		}
		return err == nil, nil // Beside is_reply, a reply may be the text of one.
	})
	judge := func(c *column, value cell) (bool, error) {
		word := strings.ToLower(string(value))
		refused, known := verdicts[word]
		if !known && (c.field == fieldVerdict || c.plain == "action") && !r.has(fieldFailed) {
			return false, fmt.Errorf("%s %q may mean that the call failed; say so in a field named failed", c.name, value)
		}
		if word == "s0" { // UDP with no reply is not failed.
			var named bool
			if refused, named = isTCP[strings.ToLower(string(r.take(fieldProtocol)))]; !named && !r.has(fieldFailed) {
				return false, fmt.Errorf("%s %q is a failure only for TCP; give proto as tcp or udp, or add a field named failed", c.name, value)
			}
		}
		failed = failed || refused
		return known, nil
	}
	err = cmp.Or(replyErr, r.takeEach(fieldVerdict, judge), r.takeEach(fieldKind, judge), err)
	return failed, err
}

// takeTime joins the date and the time of day, where each has a column.
func (r *row) takeTime(fields ...field) cell {
	when := r.takeFirst(fields...)
	if colon := strings.IndexByte(string(when), ':'); r.has(fieldDate) && (colon == 1 || colon == 2) {
		return r.take(fieldDate) + " " + when
	}
	return when
}

// timeOf reads a row's time. For what has a beginning, a start that differs would be as good a one.
func (p *parser) timeOf(r *row, begins bool) (time.Time, error) {
	at, err := p.recordTime(r.takeTime(fieldTime, fieldStart, fieldDate))
	if err == nil && begins && r.has(fieldTime) && r.has(fieldStart) {
		if start, startErr := p.parseTime("start", r.takeTime(fieldStart)); startErr != nil || !start.Equal(at) {
			err = fmt.Errorf("%s and %s differ, and an address may have changed hands between them; "+
				"keep only the time at which the connection or lease began", r.from[fieldTime].name, r.from[fieldStart].name)
		}
	}
	return at, err
}

func (p *parser) addEvent(r *row, o origin) error {
	e := Event{Source: string(cmp.Or(r.take(fieldSource), o.source))}
	var timeErr, effectiveErr, scopeErr, sourceErr error
	if r.kind() == api.Release && r.has(fieldEnd) {
		e.Event.Time, timeErr = p.releaseTime(r)
	} else {
		e.Event.Time, timeErr = p.timeOf(r, r.kind() != api.Release)
	}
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
	if e.Event.Kind != api.Release && r.has(fieldEnd) {
		if err := p.readEnd(&e, r); err != nil {
			return err
		}
	} else if err := p.checkNoEnd(e.Event, r); err != nil {
		return err
	} else if !r.has(fieldKind) && e.Event.Kind == api.Acquire {
		e.Event.End = Endless
	}
	p.events = append(p.events, e)
	p.noteUnread(r)
	return nil
}

// readKind sets the kind of an event, and the fields that go with it.
func (r *row) readKind(e *api.Event) error {
	// A release often repeats these from its acquire, and loses nothing by them.
	workload, service, role := r.take(fieldWorkload), r.take(fieldService), r.take(fieldRole)
	name, node, untilReleased := r.take(fieldName), r.take(fieldNode), r.take(fieldUntilReleased)
	zone, version := r.take(fieldZone), r.take(fieldVersion)
	var placeErr, otherErr error
	r.take(fieldKind)
	e.Kind = r.kind()
	if e.Kind == "" && (r.from[fieldKind] == nil && r.from[fieldStart] != nil || r.has(fieldEnd)) {
		e.Kind = api.Acquire // A row that is a whole lease.
	}
	if err := r.checkMeaning(e.Kind); err != nil {
		return err
	}
	switch e.Kind {
	case "":
		return errors.New("kind is missing; it is acquire, release or route")
	case api.Acquire:
		e.Workload, e.Service, e.Role = string(workload), string(service), api.Role(strings.ToLower(string(role)))
		e.Name, e.Node, e.Zone, e.Version = string(name), string(node), string(zone), string(version)
		e.UntilReleased, otherErr = parseBool(fieldUntilReleased, untilReleased)
		placeErr = setAddress(e, r.take(fieldAddress))
	case api.Release:
		e.Workload = string(workload)
		placeErr = setAddress(e, r.take(fieldAddress))
	case api.Route:
		e.Service, e.Backend = string(service), string(r.take(fieldBackend))
		e.Port, placeErr = parsePort("", "port", r.take(fieldPort))
		e.BackendPort, otherErr = parsePort("backend", "_port", cmp.Or(r.take(fieldBackendPort), "0"))
		if otherErr == nil {
			e.UntilReleased, otherErr = parseBool(fieldUntilReleased, untilReleased)
		}
	default:
		e.Service = string(service)
	}
	if strings.ContainsRune(e.Workload+e.Service+e.Backend+e.Name+e.Node+e.Zone+e.Version, utf8.RuneError) {
		return errors.New("a name is not valid UTF-8; save the file as UTF-8")
	}
	return cmp.Or(placeErr, otherErr)
}

// checkMeaning refuses an event that has a field which would make it another.
func (r *row) checkMeaning(kind api.EventKind) error {
	refuse := func(c *column, unfit bool) (bool, error) {
		if !unfit {
			return false, nil
		}
		return false, fmt.Errorf("%s can't be part of a lease, which is of a whole address or prefix until its end; "+
			"a port of a shared address needs a gateway and a route", c.name)
	}
	ofAddress := kind == api.Acquire || kind == api.Release
	return cmp.Or(
		r.takeEach(fieldPort, func(c *column, _ cell) (bool, error) { return refuse(c, ofAddress) }),
		r.takeEach(fieldLimit, func(c *column, _ cell) (bool, error) {
			return refuse(c, kind == api.Acquire && (c.plain != "duration" || !r.has(fieldEnd)))
		}),
		r.takeEach(fieldAddress, func(c *column, value cell) (bool, error) {
			_, err := strconv.ParseUint(strings.TrimPrefix(string(value), "/"), 10, 8) // The length of a prefix.
			return refuse(c, ofAddress && c != r.from[fieldAddress] && err == nil)
		}),
		r.takeEach(fieldKind, func(c *column, value cell) (bool, error) {
			if other := api.EventKind(strings.ToLower(string(value))); other != kind && slices.Contains(eventKinds, other) {
				return false, fmt.Errorf("%s says %q, but the row's kind is %q; keep one of them", c.name, value, kind)
			}
			return false, nil
		}))
}

func (o *Options) recordTime(c cell) (time.Time, error) {
	t, err := o.parseTime("time", c)
	if err == nil && !o.NotAfter.IsZero() && t.After(o.NotAfter) {
		err = fmt.Errorf("time %q is in the future, and a cluster would refuse it; check its zone", c)
	}
	return t, err
}
