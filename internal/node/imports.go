package node

import (
	"slices"
	"time"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/base/compat"
	"github.com/leasemap/leasemap/internal/cluster/store"
	"github.com/leasemap/leasemap/internal/leases/control"
)

// SubmitImport begins or finishes the imports of one command. The request must have been checked.
func (n *Node) SubmitImport(r api.ImportRequest, done func(*api.Error)) {
	members, view := n.Host().Roster(), n.View()
	clock, known := cluster{n}.Clock()
	if members == nil || view == nil || !known || !r.Finish && n.Stalled() { // Its sender may have been killed and run again meanwhile.
		done(errStarting)
		return
	}
	limit := clock.Add(view.Settings.FutureLimit).UTC()
	r.Gaps = gapsUpTo(limit, r.Gaps)
	switch entry := control.EncodeImport(&r); {
	case !r.Finish && slices.ContainsFunc(slices.Concat(r.Imports, r.Held), func(i api.Import) bool { return i.Last.After(limit) }):
		done(api.Errorf(api.CodeFutureTime, "an import has a flow that is over %v ahead of the cluster's clock, %s", view.Settings.FutureLimit, show(clock)))
	case r.ClusterID != "" && r.ClusterID != clusterID(members):
		done(api.Errorf(api.CodeConflict, "the import was planned for another cluster"))
	case r.NeedsVersion9() && view.Rules < compat.Second: // It may have yet to hear of the new version.
		done(api.Errorf(api.CodeOverloaded, "held_after, sketch and dated need cluster version %d; finalize the upgrade, or leave them out", compat.Second))
	case len(entry) > store.MaxEntryBytes:
		done(api.Errorf(api.CodeTooLarge, "these imports take over %d bytes; give one command fewer files", store.MaxEntryBytes))
	case n.starvesImport(&r):
		done(api.Errorf(api.CodeOverloaded, "%s", control.StarvingReason))
	default:
		n.submitAdminCommand(controlGroup, entry, control.DecodeSourceResult, done)
	}
}

// gapsUpTo ends gaps where no flow could be yet. A notice stays for good, and a refusal would leave the import unfinished.
func gapsUpTo(limit time.Time, gaps []api.ImportGap) (ended []api.ImportGap) {
	for _, g := range gaps {
		if g.Last.After(limit) {
			g.Last = limit
		}
		if !g.First.After(limit) {
			ended = append(ended, g)
		}
	}
	return ended
}

func (n *Node) starvesImport(r *api.ImportRequest) bool {
	m := n.control.Load()
	return m != nil && m.StarvesImport(r)
}
