package importer

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/base/wait"
)

// errReplaced means that some of what was sent went to a cluster that is no longer there.
var errReplaced = errors.New("another cluster took this one's place during the import")

// checkCluster learns which cluster answers, or returns errReplaced if it is another than before.
func (im *importer) checkCluster(ctx context.Context) error {
	var routing api.Routing
	err := im.insist(ctx, "ask which cluster this is", func(ctx context.Context) (err error) {
		if routing, err = im.client.Routing(ctx); err == nil && len(routing.Slots) == 0 {
			return errors.New("the node has not joined one")
		}
		return err
	})
	if err != nil {
		return err
	}
	return im.answeredBy(routing.ClusterID)
}

func (im *importer) askEarlier(ctx context.Context) error {
	return im.insist(ctx, "ask what was imported before", func(ctx context.Context) error {
		im.earlier = api.ImportsAnswer{}
		return im.client.Get(ctx, api.ImportsPath, nil, &im.earlier)
	})
}

// expiredBefore returns the start of the cluster's history, as it last told.
func (im *importer) expiredBefore() int64 { return max(0, im.earlier.ExpiredBefore.Unix()) * 1e9 }

// firstTry keeps a node that is paused from using up all patience, when the others would answer if
// asked again. It doubles whenever it runs out, for a cluster that is only slow.
const firstTry = 5 * time.Second

// insist repeats a question until it is answered or refused for good, or patience runs out.
func (im *importer) insist(ctx context.Context, what string, ask func(context.Context) error) error {
	ctx, cancel := im.patiently(ctx)
	defer cancel()
	for limit := firstTry; ; {
		try, stop := context.WithTimeout(ctx, limit)
		err := ask(try)
		if try.Err() != nil {
			limit *= 2
		}
		stop()
		if err == nil {
			return nil
		}
		if isFirm(err) || !wait.For(ctx, time.Second/5) {
			return fmt.Errorf("%s: %w", what, errors.Join(context.Cause(ctx), err))
		}
	}
}

// isFirm reports whether an error is a cluster's refusal that asking again would not change.
func isFirm(err error) bool {
	code := api.CodeOf(err)
	return code != "" && code != api.CodeUnavailable && code != api.CodeOverloaded
}

func (im *importer) answeredBy(clusterID string) error {
	if im.clusterID != "" && im.clusterID != clusterID {
		return errReplaced
	}
	im.clusterID = clusterID
	return nil
}
