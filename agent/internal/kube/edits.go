package kube

import (
	"cmp"
	"maps"
	"net/netip"
	"slices"
	"strings"
	"time"

	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"

	"github.com/leasemap/leasemap/agent/internal/ledger"
	"github.com/leasemap/leasemap/internal/base/hop"
)

// This file dates the edits to what gives an object its addresses, service and routes. A watch shows
// every version, so the source dates an edit by its arrival. In a list, only the object's own record does.

// maxDropped bounds the former labels of a pod whose labels keep changing.
const maxDropped = 64

func created(o metav1.Object) hop.Time { return hop.At(o.GetCreationTimestamp().Time) }

// lastWritten returns a time by which some fields of an object were last written, or 0 if that was as it was made.
// The API server keeps one time for each writer, so that writer's later edit to another field counts too.
func lastWritten(o metav1.Object, fields ...string) (written hop.Time) {
	if len(o.GetManagedFields()) == 0 {
		return hop.Forever // No record is kept of this object.
	}
	for _, entry := range o.GetManagedFields() {
		has := func(field string) bool { return strings.Contains(entry.FieldsV1.GetRawString(), `"f:`+field+`"`) }
		if entry.Time != nil && entry.Time.After(o.GetCreationTimestamp().Time) && entry.FieldsV1 != nil &&
			slices.ContainsFunc(fields, has) {
			written = max(written, hop.At(entry.Time.Add(ledger.Rounding)))
		}
	}
	return written
}

// dateEdits dates p's edits by the object's own record.
func (p *pod) dateEdits(o metav1.Object, serviceLabel string) {
	p.relabelled = min(lastWritten(o, "labels"), p.seen)
	namedBy := serviceLabel
	if p.labelled.Value() == "" {
		namedBy = "ownerReferences"
	}
	p.Edited, p.RoutesEdited = min(lastWritten(o, namedBy, roleAnnotation), p.seen), min(lastWritten(o, routesAnnotation), p.seen)
}

// noteMissedChange takes in that p has a version which no watch brought.
func (p *pod) noteMissedChange(o metav1.Object) {
	written := max(p.Created, p.DeletionAsked)
	for _, entry := range o.GetManagedFields() {
		if entry.Time != nil {
			written = max(written, hop.At(entry.Time.Time))
		}
	}
	p.Changed = ledger.Span{From: written.Add(ledger.Rounding), Until: p.seen}
}

// noteEdits takes in what an earlier version shows. It is the only trace of a field that was removed.
func (p *pod) noteEdits(earlier *pod, watched bool) {
	if watched {
		p.Edited, p.RoutesEdited, p.relabelled = 0, 0, 0
	}
	if p.relabelled = max(p.relabelled, earlier.relabelled); slices.ContainsFunc(p.labels, func(l label) bool { return !slices.Contains(earlier.labels, l) }) {
		p.relabelled = p.seen
	}
	p.dropped, p.droppedAt, p.Changed = earlier.dropped, earlier.droppedAt, cmp.Or(p.Changed, earlier.Changed)
	for _, l := range earlier.labels {
		if !slices.Contains(p.labels, l) {
			p.drop(l)
		}
	}
	p.Edited, p.RoutesEdited = max(p.Edited, earlier.Edited), max(p.RoutesEdited, earlier.RoutesEdited)
	adopted := p.labelled.Value() == "" && p.controller != earlier.controller && p.controller != noController // An orphan keeps its name.
	if adopted || p.labelled != earlier.labelled || p.Role != earlier.Role {
		p.Edited = p.seen
	}
	if !maps.Equal(p.Routes, earlier.Routes) {
		p.RoutesEdited = p.seen
	}
}

// drop notes a label that p has just lost. Its earlier versions share the record, so that is copied.
func (p *pod) drop(l label) {
	all := map[label]hop.Time{}
	maps.Copy(all, p.dropped)
	if all[l] = p.seen; len(all) > maxDropped {
		delete(all, slices.MinFunc(slices.Collect(maps.Keys(all)), func(a, b label) int { return cmp.Compare(all[a], all[b]) }))
	}
	p.dropped, p.droppedAt = all, p.seen
}

// dateBy dates the addresses in a field of an object by its own record.
func (list addresses) dateBy(o metav1.Object, field string) {
	written := min(max(lastWritten(o, field), created(o)), hop.At(time.Now()))
	for i := range list {
		list[i].Written = written
	}
}

// noteAddressEdits dates the addresses that an earlier version of their object lacked.
func (s *Source) noteAddressEdits(next, earlier addresses, watched bool) {
	had := make(map[netip.Prefix]hop.Time, len(earlier))
	for _, a := range earlier {
		had[a.Range] = a.Written
	}
	for i, a := range next {
		if written, ok := had[a.Range]; !ok {
			next[i].Written = hop.At(s.now())
		} else if watched || written > a.Written {
			next[i].Written = written
		}
	}
}

func (s *Source) noteNodeEdits(next, earlier []*ledger.Holder, watched bool) {
	s.noteAddressEdits(next[0].Addresses, earlier[0].Addresses, watched)
}

func (s *Source) noteEndpointEdits(next, earlier *endpoints, watched bool) {
	s.noteAddressEdits(next.addresses, earlier.addresses, watched)
	if len(next.addresses) > 0 && next.addresses.lacksAny(earlier.addresses) {
		next.shrunk = hop.At(s.now())
	} else if !next.loses(earlier) {
		next.shrunk = earlier.shrunk
	}
	next.added = map[netip.Prefix]hop.Time{}
	for _, a := range next.addresses {
		if next.added[a.Range] = earlier.added[a.Range]; watched && !earlier.addresses.has(a.Range) {
			// A watch that catches up brings it long after the edit, so its arrival is no bound.
			next.added[a.Range] = min(a.Written, max(next.edited, hop.At(s.endpoints.known)))
		}
	}
}

// noteServiceEdits needs no record of the Service's own: the ledger sees by a front's version what a list may hide.
func (s *Source) noteServiceEdits(next, earlier *service, watched bool) {
	s.noteAddressEdits(next.addresses, earlier.addresses, watched)
	if next.edited = earlier.edited; next.front.Selector != earlier.front.Selector {
		next.edited = hop.At(s.now())
	}
}

// dateByPods dates the owner that a Service has from its pods. That has held for as long as one of them has had its labels.
func dateByPods(h *ledger.Holder, pods []*pod) {
	relabelled, made := hop.Forever, hop.Forever
	for _, p := range pods {
		relabelled, made = min(relabelled, p.relabelled), min(made, p.Created)
	}
	h.Edited, h.Front.Backed = max(h.Edited, relabelled), made
}

// leftAt returns a time by which p has last left any Services that selected it, or 0.
func (p *pod) leftAt() hop.Time {
	switch {
	case p.finished && !p.Undated:
		return max(p.droppedAt, min(p.seen, p.Finished.Add(ledger.Rounding)))
	case p.finished:
		return max(p.droppedAt, min(p.seen, p.Unseen.Until))
	case p.Deleted:
		return p.seen
	}
	return p.droppedAt
}

// formerOwners returns, by owner, a time by which the pods that s may have selected had left.
func (s *service) formerOwners(former map[label][]*pod) map[ledger.Owner]hop.Time {
	if len(s.selector) == 0 || len(former[s.selector[0]]) == 0 {
		return nil
	}
	left := map[ledger.Owner]hop.Time{}
	for _, p := range former[s.selector[0]] {
		at := p.leftAt()
		for _, l := range s.selector {
			if !slices.Contains(p.labels, l) {
				at = min(at, p.dropped[l]) // That is 0 if it never had the label.
			}
		}
		if at != 0 && !p.unstarted && s.reaches(p) {
			left[p.Owner] = max(left[p.Owner], at)
		}
	}
	return left
}

// dateByFormerPods dates the owner of a Service by the pods of other services that it may have selected until then.
func (s *service) dateByFormerPods(h *ledger.Holder, former map[label][]*pod) {
	for owner, at := range s.formerOwners(former) {
		if owner != h.Owner {
			h.Edited = max(h.Edited, at)
		}
	}
}
