package importer

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/leasemap/leasemap/internal/base/wait"
)

// errReplaced means that some of what was sent went to a cluster that is no longer there.
var errReplaced = errors.New("another cluster took this one's place during the import")

// checkCluster learns which cluster answers, or returns errReplaced if it is another than before.
func (im *importer) checkCluster(ctx context.Context) error {
	ctx, cancel := im.patiently(ctx)
	defer cancel()
	for {
		routing, err := im.client.Routing(ctx)
		if err == nil && len(routing.Slots) > 0 {
			return im.answeredBy(routing.ClusterID)
		}
		if !wait.For(ctx, time.Second/5) {
			return fmt.Errorf("ask which cluster this is: %w", errors.Join(context.Cause(ctx), err))
		}
	}
}

func (im *importer) answeredBy(clusterID string) error {
	if im.clusterID != "" && im.clusterID != clusterID {
		return errReplaced
	}
	im.clusterID = clusterID
	return nil
}
