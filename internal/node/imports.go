package node

import (
	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/cluster/store"
	"github.com/leasemap/leasemap/internal/leases/control"
)

// SubmitImport begins or finishes the imports of one command. The request must have been checked.
func (n *Node) SubmitImport(r api.ImportRequest, done func(*api.Error)) {
	members := n.Host().Roster()
	switch entry := control.EncodeImport(&r); {
	case members == nil || n.View() == nil || !r.Finish && n.Stalled(): // Its sender may have been killed and run again meanwhile.
		done(errStarting)
	case r.ClusterID != "" && r.ClusterID != clusterID(members):
		done(api.Errorf(api.CodeConflict, "the import was planned for another cluster"))
	case len(entry) > store.MaxEntryBytes:
		done(api.Errorf(api.CodeTooLarge, "these imports take over %d bytes; give one command fewer files", store.MaxEntryBytes))
	case n.starvesImport(&r):
		done(api.Errorf(api.CodeOverloaded, "%s", control.StarvingReason))
	default:
		n.submitAdminCommand(controlGroup, entry, control.DecodeSourceResult, done)
	}
}

func (n *Node) starvesImport(r *api.ImportRequest) bool {
	m := n.control.Load()
	return m != nil && m.StarvesImport(r)
}
