package importer

import (
	"context"
	"crypto/sha256"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/tools/records"
)

// surveyEvents finds the oldest event, and names the lease source after the set's
// contents, so that running a failed import again ends the hold that it left.
func (im *importer) surveyEvents() error {
	var parts []string
	for events, err := range im.set.Events() {
		if err != nil {
			return err
		}
		digest := sha256.New()
		for _, e := range events {
			fmt.Fprintln(digest, e.Kind, e.Time.UnixNano(), e.Address, e.Workload, e.Service, e.Port)
			if im.oldestEvent.Kind == "" || e.Time.Before(im.oldestEvent.Time) {
				im.oldestEvent = e.Event
			}
		}
		parts = append(parts, string(digest.Sum(nil)))
	}
	if len(parts) == 0 {
		return nil
	}
	for _, f := range im.set.Files {
		parts = append(parts, f.ID)
	}
	slices.Sort(parts)
	im.leaseSource = fmt.Sprintf("import-%.6x", sha256.Sum256([]byte(strings.Join(slices.Compact(parts), ""))))
	im.leases = im.client.NewLeaseSource(im.leaseSource)
	return nil
}

// holdLeases sends the oldest event alone, to learn whether the cluster's history
// reaches back to it before anything else is in. It is sent again with the rest.
func (im *importer) holdLeases(ctx context.Context) error {
	if im.leases == nil {
		return nil
	}
	ctx, cancel := im.patiently(ctx)
	defer cancel()
	_, err := im.leases.Send(ctx, []api.Event{im.oldestEvent}, time.Unix(0, im.holdAt))
	return err
}

// sendEvents goes before the flows, so that the cluster has nothing to correct.
// Each of its requests states the hold.
func (im *importer) sendEvents(ctx context.Context) error {
	for events, err := range im.set.Events() {
		if err != nil {
			return err
		}
		if err := im.sendLeases(ctx, events); err != nil {
			return err
		}
	}
	return nil
}

func (im *importer) sendLeases(ctx context.Context, events []records.Event) error {
	plain := make([]api.Event, len(events))
	for i, e := range events {
		plain[i] = e.Event
	}
	ctx, cancel := im.patiently(ctx)
	defer cancel()
	tooLate, err := im.leases.Send(ctx, plain, time.Unix(0, im.holdAt))
	if err != nil {
		return err
	}
	im.result.Events += len(events)
	im.result.TooLate += len(tooLate)
	for _, late := range tooLate {
		if late.EffectiveFrom.After(im.result.EffectiveFrom) {
			im.result.EffectiveFrom = late.EffectiveFrom
		}
	}
	im.sent(len(events))
	return nil
}

func (im *importer) endLeases(ctx context.Context) error {
	if im.leases == nil {
		return nil
	}
	ctx, cancel := im.patiently(ctx)
	defer cancel()
	_, err := im.leases.Close(ctx)
	return err
}
