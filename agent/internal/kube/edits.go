package kube

import (
	"maps"
	"slices"
	"strings"

	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"

	"github.com/leasemap/leasemap/agent/internal/ledger"
	"github.com/leasemap/leasemap/internal/base/hop"
)

// This file dates the edits to what gives an object its service and its routes. A watch shows
// every version, so the source dates an edit by its arrival. In a list, only the object's own record does.

func created(o metav1.Object) hop.Time { return hop.At(o.GetCreationTimestamp().Time) }

// lastWritten returns a time by which some fields of an object were last written, or 0 if that was as it was made.
// The API server keeps one time for each writer, so that writer's later edit to another field counts too.
func lastWritten(o metav1.Object, fields ...string) (written hop.Time) {
	for _, entry := range o.GetManagedFields() {
		has := func(field string) bool { return strings.Contains(entry.FieldsV1.GetRawString(), `"f:`+field+`"`) }
		if entry.Time != nil && entry.Time.After(o.GetCreationTimestamp().Time) && entry.FieldsV1 != nil &&
			entry.Subresource == "" && slices.ContainsFunc(fields, has) {
			written = max(written, hop.At(entry.Time.Add(ledger.Rounding)))
		}
	}
	return written
}

// dateEdits dates p's edits by the object's own record.
func (p *pod) dateEdits(o metav1.Object, serviceLabel string) {
	namedBy := serviceLabel
	if p.labelled == "" {
		namedBy = "ownerReferences"
	}
	p.Edited, p.RoutesEdited = min(lastWritten(o, namedBy, roleAnnotation), p.seen), min(lastWritten(o, routesAnnotation), p.seen)
}

// noteEdits takes in what an earlier version shows. It is the only trace of a field that was removed.
func (p *pod) noteEdits(earlier *pod, watched bool) {
	if watched {
		p.Edited, p.RoutesEdited = 0, 0
	}
	p.Edited, p.RoutesEdited = max(p.Edited, earlier.Edited), max(p.RoutesEdited, earlier.RoutesEdited)
	adopted := p.labelled == "" && p.controller != earlier.controller && p.controller != noController // An orphan keeps its name.
	if adopted || p.labelled != earlier.labelled || p.Role != earlier.Role {
		p.Edited = p.seen
	}
	if !maps.Equal(p.Routes, earlier.Routes) {
		p.RoutesEdited = p.seen
	}
}

// noteSelectorEdit dates a change to what a Service selects. The ledger sees by a front's version what a list may hide.
func (s *Source) noteSelectorEdit(next, earlier *service, _ bool) {
	if next.edited = earlier.edited; next.front.Selector != earlier.front.Selector {
		next.edited = hop.At(s.now())
	}
}
