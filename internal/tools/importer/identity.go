package importer

import (
	"context"
	"errors"
	"fmt"
	"net/url"
	"time"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/base/wait"
)

// errReplaced means that some of what was sent went to a cluster that is no longer there.
var errReplaced = errors.New("another cluster took this one's place during the import")

// pin has every request name the cluster that answers now, so that no other takes any. The context that it
// returns ends with errReplaced once another answers.
func (im *importer) pin(ctx context.Context) (_ context.Context, unpin func(), err error) {
	var pinned api.Routing
	if err := im.insist(ctx, "ask which cluster this is", func(ctx context.Context) (err error) {
		if pinned, err = im.client.Routing(ctx); err == nil && len(pinned.Slots) == 0 {
			return errors.New("the node has not joined one")
		}
		return err
	}); err != nil {
		return nil, nil, err
	}
	im.client.Pin(pinned.ClusterID)
	ctx, cancel := context.WithCancelCause(ctx)
	go func() {
		for wait.For(ctx, time.Second) {
			if now, err := im.client.Routing(ctx); err == nil && len(now.Slots) > 0 && now.ClusterID != pinned.ClusterID {
				cancel(errReplaced)
			}
		}
	}()
	return ctx, func() { cancel(nil); im.client.Pin("") }, nil
}

func (im *importer) askEarlier(ctx context.Context) error {
	return im.insist(ctx, "ask what was imported before", func(ctx context.Context) error {
		im.earlier = api.ImportsAnswer{}
		var query url.Values
		if flows, _ := im.set.Totals(); flows == 0 { // Listing flow sources takes every flow log's leader.
			query = url.Values{"kind": {string(api.LeaseSource)}}
		}
		return im.client.Get(ctx, api.ImportsPath, query, &im.earlier)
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
