package importer

import (
	"cmp"
	"context"
	"crypto/rand"
	"crypto/sha256"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/tools/records"
	"github.com/leasemap/leasemap/wire"
)

// eventsPerRequest keeps a request near 1.5 MB, so that it does not hold up other sources.
const eventsPerRequest = 10_000

// surveyEvents finds the oldest event, and names the import's own lease source after
// the set's contents, so that running a failed import again ends the hold that it left.
func (im *importer) surveyEvents(context.Context) error {
	var parts []string
	for events, err := range im.set.Events() {
		if err != nil {
			return err
		}
		digest := sha256.New()
		for _, record := range events {
			e := record.Event
			fmt.Fprintln(digest, e.Kind, e.Time.UnixNano(), e.Address, e.Workload, e.Service, e.Port)
			if oldest := im.oldestEvent.Event; oldest.Kind == "" || e.Time.Before(oldest.Time) {
				im.oldestEvent = record
			}
		}
		parts = append(parts, string(digest.Sum(nil)))
	}
	if len(parts) == 0 {
		return nil
	}
	im.leaseRun, im.leaseSource = rand.Text()[:16], im.nameOf(parts, "")
	if former := im.nameOf(parts, formerEmptyID); slices.Contains(im.earlier.Sources, former) {
		im.leaseSource = former
	}
	return nil
}

// formerEmptyID is the ID that releases up to 0.2.0 gave a file without flows. A cluster may still
// hold one of their imports.
const formerEmptyID = "e3b0c44298fc1c149afbf4c8"

func (im *importer) nameOf(digests []string, emptyID string) string {
	parts := slices.Clone(digests)
	for _, f := range im.set.Files {
		parts = append(parts, cmp.Or(f.ID, emptyID))
	}
	slices.Sort(parts)
	return fmt.Sprintf("%s%.6x", api.ImportPrefix, sha256.Sum256([]byte(strings.Join(slices.Compact(parts), ""))))
}

// holdLeases places the hold, then sends the oldest event alone, to learn whether the
// cluster's history reaches back to it before anything else is in. It is sent again
// with the rest.
func (im *importer) holdLeases(ctx context.Context) error {
	if im.leaseSource == "" {
		return nil
	}
	_, err := im.post(ctx, api.LeaseRequest{Source: im.leaseSource, CompleteBefore: time.Unix(0, im.holdAt)})
	if err == nil {
		_, err = im.sendLeases(ctx, im.senderOf(im.oldestEvent), []api.Event{im.oldestEvent.Event})
	}
	return err
}

// A sender is what the events of one request have in common.
type sender struct {
	source string
	scope  wire.Scope
}

func (im *importer) senderOf(e records.Event) sender {
	if im.set.NamesSources {
		return sender{e.Source, e.Scope}
	}
	return sender{im.leaseSource, e.Scope}
}

// sendEvents goes before the flows, so that the cluster has nothing to correct.
func (im *importer) sendEvents(ctx context.Context) error {
	for events, err := range im.set.Events() {
		if err != nil {
			return err
		}
		bySender := map[sender][]api.Event{}
		for _, e := range events {
			bySender[im.senderOf(e)] = append(bySender[im.senderOf(e)], e.Event)
			if e.Event.Time.After(im.newestEvent) {
				im.newestEvent = e.Event.Time
			}
		}
		for from, all := range bySender {
			for some := range slices.Chunk(all, eventsPerRequest) {
				tooLate, err := im.sendLeases(ctx, from, some)
				if err != nil {
					return err
				}
				im.recordEvents(len(some), tooLate)
			}
		}
	}
	return nil
}

// sendLeases sends one request. Only the import's own source holds the watermarks.
// The progress of one that the files name is its agent's to state, if it has one.
func (im *importer) sendLeases(ctx context.Context, from sender, events []api.Event) ([]api.TooLate, error) {
	scope, err := from.scope.API()
	if err != nil {
		return nil, err
	}
	request := api.LeaseRequest{Source: from.source, Scope: scope, Events: events}
	if from.source == im.leaseSource {
		request.CompleteBefore = time.Unix(0, im.holdAt)
	} else {
		request.EventsOnly = true
	}
	return im.post(ctx, request)
}

func (im *importer) post(ctx context.Context, request api.LeaseRequest) ([]api.TooLate, error) {
	ctx, cancel := im.patiently(ctx)
	defer cancel()
	if request.Source == im.leaseSource {
		request.Run = im.leaseRun
	}
	answer, err := im.client.SendLeases(ctx, request)
	if err == nil {
		err = im.answeredBy(answer.ClusterID)
	}
	return answer.TooLate, err
}

func (im *importer) recordEvents(n int, tooLate []api.TooLate) {
	im.result.Events += n
	im.result.TooLate += len(tooLate)
	for _, late := range tooLate {
		if late.EffectiveFrom.After(im.result.EffectiveFrom) {
			im.result.EffectiveFrom = late.EffectiveFrom
		}
	}
	im.sent(n)
}

func (im *importer) endLeases(ctx context.Context) error {
	if im.leaseSource == "" {
		return nil
	}
	_, err := im.post(ctx, api.LeaseRequest{Source: im.leaseSource, Now: im.newestEvent, Last: true})
	return err
}
