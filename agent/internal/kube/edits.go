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

// This file dates the edits to what gives an object its addresses, service and routes.
//
// Invariant: an edit is dated by its arrival. A watch shows every version. One that only a list shows is missed, and
// counts as an edit to all that can be edited, since one that was undone leaves no trace. See journal/watched.md.

// maxDropped bounds the former labels of a pod whose labels keep changing.
const maxDropped = 64

func created(o metav1.Object) hop.Time { return hop.At(o.GetCreationTimestamp().Time) }

// lastWrite returns the second of an object's last write on record to a subresource, or to itself for "", or 0.
func lastWrite(o metav1.Object, subresource string) (written hop.Time) {
	for _, entry := range o.GetManagedFields() {
		if entry.Subresource == subresource && entry.Time != nil {
			written = max(written, hop.At(entry.Time.Time))
		}
	}
	return written
}

// asMade reports whether no field of a name has been set since an object was made. That says nothing of one that was taken off.
func asMade(o metav1.Object, field string) bool {
	return len(o.GetManagedFields()) > 0 && !slices.ContainsFunc(o.GetManagedFields(), func(entry metav1.ManagedFieldsEntry) bool {
		return entry.Time != nil && entry.Time.After(o.GetCreationTimestamp().Time) &&
			entry.FieldsV1 != nil && strings.Contains(entry.FieldsV1.GetRawString(), `"f:`+field+`"`)
	})
}

// lostAWriter reports whether no write on record accounts for an object's change since a time. A writer's entry goes with its last field.
func lostAWriter(o metav1.Object, known hop.Time) bool {
	written := max(lastWrite(o, ""), lastWrite(o, "status"))
	return written != 0 && written.Add(ledger.Rounding) <= known && o.GetDeletionTimestamp() == nil
}

// predatesUpgrade stands in for the cursor that an earlier release did not save. It reports whether all of an object's writes on
// record came before that release's last snapshot. As with asMade, that vouches only for the fields that the object has.
func (s *Source) predatesUpgrade(o metav1.Object) bool {
	written := max(created(o), lastWrite(o, ""), lastWrite(o, "status"))
	return s.partCursor && len(o.GetManagedFields()) > 0 && written.Add(ledger.Rounding) <= s.recalled
}

// podPredatesUpgrade leaves out a pod that may have had a service label, or routes for its role, and lost them again.
func (s *Source) podPredatesUpgrade(o metav1.Object) bool {
	notes := o.GetAnnotations()
	return s.predatesUpgrade(o) && (s.serviceLabel == "" || o.GetLabels()[s.serviceLabel] != "") &&
		(notes[roleAnnotation] == "" || notes[routesAnnotation] != "")
}

// datePod dates a listed pod. One that was not missed has been as it is since the last snapshot. One that
// was keeps its address, unless its label or its role is not as it was made, or it may have lost a role.
func (s *Source) datePod(p *pod, o metav1.Object, missed bool) {
	at, labelled := s.recalled, p.labelled.Value() != ""
	if missed {
		at = p.seen
	}
	p.relabelled, p.RoutesEdited = at, at
	if slices.ContainsFunc(s.LabelKeys.Version, func(key string) bool { return o.GetLabels()[key] != "" && !asMade(o, key) }) {
		p.Versioned = at
	}
	undone := missed && s.pods.cursor != "" && lostAWriter(o, max(s.recalled, hop.At(s.pods.known))) // With no cursor, it may not have changed.
	switch {
	case s.serviceLabel != "" && (!labelled || !asMade(o, s.serviceLabel)), !asMade(o, roleAnnotation), undone:
		p.Edited = at
	case !labelled && !asMade(o, "ownerReferences"):
		p.Found = at
	}
}

func (s *Source) dateNode(holders []*ledger.Holder, _ metav1.Object, missed bool) {
	s.dateAddresses(holders[0].Addresses, missed)
}

func (s *Source) dateEndpoints(e *endpoints, _ metav1.Object, missed bool) {
	s.dateAddresses(e.addresses, missed)
}

// dateAddresses leaves out the presumed ones, which follow from what can't be edited.
func (s *Source) dateAddresses(list addresses, missed bool) {
	for i := 0; missed && i < len(list); i++ {
		if list[i].Basis != ledger.Presumed {
			list[i].Written = hop.At(s.now())
		}
	}
}

// noteEdits takes in what an earlier version shows.
func (p *pod) noteEdits(earlier *pod) {
	if p.relabelled = max(p.relabelled, earlier.relabelled); slices.ContainsFunc(p.labels, func(l label) bool { return !slices.Contains(earlier.labels, l) }) {
		p.relabelled = p.seen
	}
	p.dropped, p.droppedAt, p.Found = earlier.dropped, earlier.droppedAt, max(p.Found, earlier.Found)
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
	if p.Versioned = max(p.Versioned, earlier.Versioned); p.version != earlier.version {
		p.Versioned = p.seen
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

// dateAsMade dates the addresses of an object that is not known to have been edited.
func (list addresses) dateAsMade(o metav1.Object) {
	for i := range list {
		list[i].Written = min(created(o), hop.At(time.Now()))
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
	if next.lost = earlier.lost; next.addresses.lacksAny(earlier.addresses) {
		next.lost = hop.At(s.now())
	}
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

// noteServiceEdits leaves a missed version to the ledger, which has each virtual IP's on record.
func (s *Source) noteServiceEdits(next, earlier *service, watched bool) {
	s.noteAddressEdits(next.addresses, earlier.addresses, watched)
	if next.edited = earlier.edited; next.virtualIP.Selector != earlier.virtualIP.Selector {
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
