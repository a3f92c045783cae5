package query

import (
	"cmp"
	"encoding/base64"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/internal/count/collapse"
	"github.com/leasemap/leasemap/internal/count/history"
	"github.com/leasemap/leasemap/internal/outage"
)

// Each signal and each region is judged apart, so one incident may have several records. Invariant: those that are
// joined count different calls, so a standing failure of one caller never takes in a later outage of the same signal.
// A record joins only those whose end had not been shown when it was found, so a final incident takes in no other.

// joinWithin is how far apart the records of one incident may begin.
const joinWithin = 15 * history.Minute

// foundSoon is how many windows after its start an outage may be found, and still be in time to join any that began with it and recovered.
const foundSoon = 3

// An incident is the records of one service that overlap. It covers the windows [since, until), and until is zero while it goes on.
type incident struct {
	records      []*outage.Ranked
	since, until hop.Window
	// twin tells apart those of a service that begin together.
	twin int
	// unsure means that a record which ended just before it may yet turn out to overlap it.
	unsure bool
	// lately has the recent counts of its leading kind, once it is measured.
	lately   outage.Count
	measured bool
}

func (in *incident) service() string { return in.records[0].Service }

func (in *incident) has(is func(*outage.Ranked) bool) bool {
	return slices.ContainsFunc(in.records, is)
}

// familyOf returns a letter that is the same for the records that may be joined.
func familyOf(o *outage.Ranked) byte {
	switch {
	case o.Kind == outage.ClosedPort:
		return 'c'
	case o.Kind == outage.Slow:
		return 's'
	case o.Excuse != outage.NoExcuse && o.Excuse != outage.LateRelays: // That one comes later, and changes no id.
		return 'u'
	}
	return 'f'
}

// incidentsOf joins records, in the order in which they were found, and then those that began closest together first. It orders them by service and start.
func incidentsOf(records []outage.Ranked) (all []*incident) {
	sorted := make([]*outage.Ranked, len(records))
	for i := range records {
		sorted[i] = &records[i]
	}
	slices.SortStableFunc(sorted, func(a, b *outage.Ranked) int {
		by := cmp.Or(cmp.Compare(a.Service, b.Service), cmp.Compare(a.Since, b.Since), cmp.Compare(a.Kind, b.Kind), cmp.Compare(a.Region, b.Region), cmp.Compare(a.CountedBy, b.CountedBy))
		if by != 0 {
			return by
		}
		return slices.CompareFunc(a.Victims, b.Victims, func(v, w outage.Victim) int { return v.Compare(w.Path) })
	})
	var pairs [][2]int
	unsure := map[*outage.Ranked]bool{}
	of := make([]*incident, len(sorted))
	for i, a := range sorted {
		of[i] = &incident{records: sorted[i : i+1 : i+1], since: a.Since, until: a.Until}
		for j := i + 1; j < len(sorted) && sorted[j].Service == a.Service && sorted[j].Since <= a.Since+joinWithin; j++ {
			switch b := sorted[j]; {
			case familyOf(a) != familyOf(b) || !overlaps(a.Found, a.Closed, b.Found, b.Closed):
			case overlaps(a.Since, a.Until, b.Since, b.Until):
				pairs = append(pairs, [2]int{i, j})
			case !a.Final:
				unsure[b] = true
			}
		}
	}
	apart := func(p [2]int) hop.Window { return sorted[p[1]].Since - sorted[p[0]].Since }
	found := func(p [2]int) hop.Window { return max(sorted[p[0]].Found, sorted[p[1]].Found) } // So a new record undoes no join.
	slices.SortStableFunc(pairs, func(p, q [2]int) int { return cmp.Or(cmp.Compare(found(p), found(q)), cmp.Compare(apart(p), apart(q))) })
	for _, p := range pairs {
		if a, b := of[p[0]], of[p[1]]; !a.has(b.sharesCalls) {
			*a = incident{records: slices.Concat(a.records, b.records), since: min(a.since, b.since), until: laterEnd(a.until, b.until)}
			first, _ := slices.BinarySearchFunc(sorted, a.service(), func(o *outage.Ranked, s string) int { return cmp.Compare(o.Service, s) })
			for i := first; i < len(of) && sorted[i].Service == a.service(); i++ {
				if of[i] == b {
					of[i] = a
				}
			}
		}
	}
	twins := map[string]int{}
	for _, in := range distinct(of) {
		id := in.id()
		in.unsure = in.has(func(o *outage.Ranked) bool { return unsure[o] })
		in.twin, all = twins[id], append(all, in)
		twins[id]++
	}
	return all
}

// wholeIncidents returns those of a reading's records, with the records outside its range that are joined to them.
//
// Invariant: in one region, an incident is the same whatever part of it a range has.
func (r *reading) wholeIncidents() []*incident {
	if r.merged != nil && len(r.merged.incidentIDs) > 0 {
		return r.incidentsByID()
	}
	q, records, taken := &r.question, slices.Clip(r.outages), map[*outage.Record]bool{}
	inRange := func(since, until hop.Window) bool { return overlaps(since, until, q.From, q.To) }
	for joined := 0; r.judgedBy != nil && joined < len(records); {
		reaching, from := map[string][]*outage.Ranked{}, hop.Forever.Window()
		for ; joined < len(records); joined++ {
			if o := &records[joined]; o.Since < q.From || o.Until > q.To || o.Until == 0 && q.To.Start() < r.now {
				reaching[o.Service], from = append(reaching[o.Service], o), min(from, o.Since)
			}
		}
		if len(reaching) == 0 {
			break
		}
		for _, record := range r.judgedBy.Select(from, hop.Forever.Window(), func(o *outage.Record) bool {
			joins := !inRange(o.Since, o.Until) && slices.ContainsFunc(reaching[o.Service], func(own *outage.Ranked) bool {
				return max(o.Since-own.Since, own.Since-o.Since) <= joinWithin && overlaps(o.Since, o.Until, own.Since, own.Until)
			}) && !taken[o]
			if joins {
				taken[o] = true
			}
			return joins
		}) {
			records = append(records, r.withFacts(record))
		}
	}
	return slices.DeleteFunc(incidentsOf(records), func(in *incident) bool { return len(taken) > 0 && !inRange(in.since, in.until) })
}

// sharesCalls reports whether the incident has a record of the same calls as o at the same time.
func (in *incident) sharesCalls(o *outage.Ranked) bool {
	return in.has(func(own *outage.Ranked) bool {
		return own.Kind == o.Kind && own.Region == o.Region && own.CountedBy == o.CountedBy && overlaps(own.Since, own.Until, o.Since, o.Until)
	})
}

// id holds the start and the service, so that an old one needs no store to be looked up. One that was found late says
// how late, since an incident with the same start may have been closed by then, and a range need not select both.
func (in *incident) id() string {
	found, late := hop.Forever.Window(), ""
	for _, o := range in.records {
		if o.Since == in.since {
			found = min(found, o.Found)
		}
	}
	if found > in.since+foundSoon {
		late = fmt.Sprint("_", int64(found-in.since))
	}
	return fmt.Sprintf("%d-%c%d%s-%s", in.since.Start().UTC().Unix(), familyOf(in.records[0]), in.twin, late, base64.RawURLEncoding.EncodeToString([]byte(in.service())))
}

// An outageID is what an incident's id says.
type outageID struct {
	service string
	since   hop.Window
	family  byte
}

func parseID(id string) (outageID, *api.Error) {
	if parts := strings.SplitN(id, "-", 3); len(parts) == 3 && len(parts[1]) > 1 {
		seconds, err := strconv.ParseUint(parts[0], 10, 32)
		service, other := base64.RawURLEncoding.DecodeString(parts[2])
		if err == nil && other == nil && len(service) > 0 {
			return outageID{string(service), hop.At(time.Unix(int64(seconds), 0)).Window(), parts[1][0]}, nil
		}
	}
	return outageID{}, api.Errorf(api.CodeInvalid, "%.100q is not the id of an outage", id)
}

// successor returns the incident that has an id, or else the one that late leases have put in its place, or nil.
func (old outageID) successor(id string, all []*incident) *incident {
	all = slices.DeleteFunc(slices.Clone(all), func(in *incident) bool {
		return in.service() != old.service || !overlaps(in.since, in.until, old.since, old.since+joinWithin) ||
			in.since < old.since-joinWithin && familyOf(in.records[0]) != old.family
	})
	if len(all) == 0 {
		return nil
	}
	away := func(in *incident) hop.Window { return max(in.since-old.since, old.since-in.since) }
	return slices.MinFunc(all, func(a, b *incident) int {
		return cmp.Or(collapse.CompareFlags(a.id() != id, b.id() != id), cmp.Compare(away(a), away(b)))
	})
}

// lead returns the kind whose counts stand for the incident: the signal in which most calls failed.
func (in *incident) lead() (kind outage.Kind, sum outage.Count) {
	var sums [outage.Unrelayed + 1]outage.Count
	kind = in.records[0].Kind
	for _, o := range in.records {
		sums[o.Kind] = outage.Count{Calls: sums[o.Kind].Calls + o.Calls, Bad: sums[o.Kind].Bad + o.Bad}
	}
	for _, o := range in.records {
		if o.Kind != outage.Unrelayed && (kind == outage.Unrelayed || sums[o.Kind].Bad > sums[kind].Bad) {
			kind = o.Kind
		}
	}
	return kind, sums[kind]
}

// A victim is one path's time in an incident, by every signal. Its Count is that of its flows.
type victim struct {
	outage.Victim
	requests outage.Count
	// apart means that it is behind a relay which has failed for over a minute after the caller's own calls recovered.
	apart bool
}

// judged returns the counts of the signal in which more of its calls went wrong.
func (v *victim) judged() (c outage.Count, byRequests bool) {
	if v.requests.Bad > v.Bad {
		return v.requests, true
	}
	return v.Count, false
}

// victimsOf joins the victims of some records by path and overlapping time.
func victimsOf(records []*outage.Ranked, now hop.Time) []victim {
	return victimsAmong(records, now, anyCaller)
}

// victimsAmong is victimsOf for some callers.
func victimsAmong(records []*outage.Ranked, now hop.Time, among func(caller string) bool) []victim {
	var all []victim
	ownEnds := map[outage.Path]hop.Window{}
	for _, o := range records {
		for i := range o.Victims {
			if !among(o.Victims[i].Caller) {
				continue
			}
			v := o.Victims[i]
			if o.Role == hop.Plain || v.Behind { // Only a middlebox's ports lead to different services.
				v.RelayPort = 0
			}
			if !v.Behind {
				ownEnds[v.Path] = max(ownEnds[v.Path], cmp.Or(v.Until, hop.Forever.Window()))
			}
			if all = append(all, victim{Victim: v}); o.Kind == outage.Errors || o.Kind == outage.Slow {
				last := &all[len(all)-1]
				last.Count, last.requests = outage.Count{}, v.Count
			}
		}
	}
	for i := range all {
		v := &all[i]
		v.apart = v.Behind && ownEnds[v.Path] != 0 && ownEnds[v.Path] < cmp.Or(v.Until, now.Window())-history.Minute
	}
	slices.SortStableFunc(all, func(a, b victim) int {
		return cmp.Or(a.Compare(b.Path), collapse.CompareFlags(a.apart, b.apart), cmp.Compare(a.Since, b.Since))
	})
	return joinVictims(all)
}

// joinVictims makes one of those of a path that overlap, given all in order.
func joinVictims(all []victim) (joined []victim) {
	for _, v := range all {
		if n := len(joined) - 1; n < 0 || joined[n].Path != v.Path || joined[n].apart != v.apart || !overlaps(v.Since, v.Until, joined[n].Since, joined[n].Until) {
			joined = append(joined, v)
			continue
		}
		sum := &joined[len(joined)-1]
		if sum.Behind || v.Behind { // Its good calls into the middlebox are in both.
			sum.Calls = max(sum.Calls-sum.Bad, v.Calls-v.Bad) + sum.Bad + v.Bad
		} else {
			sum.Calls += v.Calls
		}
		sum.Bad, sum.requests = sum.Bad+v.Bad, outage.Count{Calls: sum.requests.Calls + v.requests.Calls, Bad: sum.requests.Bad + v.requests.Bad}
		if v.Recent.Bad > sum.Recent.Bad {
			sum.Recent, sum.Tried = v.Recent, v.Tried
		}
		sum.Until, sum.Behind, sum.Served = laterEnd(sum.Until, v.Until), sum.Behind && v.Behind, sum.Served && v.Served
		sum.Released, sum.Upstream = sum.Released || v.Released, cmp.Or(sum.Upstream, v.Upstream)
		sum.Ports, sum.RejectedAt = union([][]uint16{sum.Ports, v.Ports}), cmp.Or(sum.RejectedAt, v.RejectedAt)
	}
	return joined
}
