package httpapi

import (
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/leasemap/leasemap/api"
)

const (
	// refusingFor is how long after a node's last refusal the cluster is not healthy. It outlasts a refused page's retries.
	refusingFor = 10 * time.Second
	tooBusy     = "too busy for some questions, which get 429"
)

// Refusals knows whether a node has lately been too busy for a question.
type Refusals struct{ last atomic.Pointer[time.Time] }

func (r *Refusals) note() { r.last.Store(new(time.Now())) }

// Troubles returns what the node reports to the cluster, so that every node's status has it.
func (r *Refusals) Troubles() []string {
	if last := r.last.Load(); last != nil && time.Since(*last) < refusingFor {
		return []string{tooBusy}
	}
	return nil
}

// addTo makes problems of this node's refusals, and of those that others have reported.
func (r *Refusals) addTo(status *api.Status) {
	var refusing []string
	for _, own := range r.Troubles() {
		refusing = append(refusing, status.Node+": "+own)
	}
	status.Troubles = slices.DeleteFunc(status.Troubles, func(trouble string) bool {
		refuses := strings.HasSuffix(trouble, tooBusy)
		if refuses && !slices.Contains(refusing, trouble) {
			refusing = append(refusing, trouble)
		}
		return refuses
	})
	status.Problems, status.Healthy = append(status.Problems, refusing...), status.Healthy && len(refusing) == 0
}
