package importer

import (
	"context"
	"crypto/sha256"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/client"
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
	for _, f := range im.set.Files {
		parts = append(parts, f.ID)
	}
	slices.Sort(parts)
	im.leaseSource = fmt.Sprintf("import-%.6x", sha256.Sum256([]byte(strings.Join(slices.Compact(parts), ""))))
	return nil
}

// findLiveSources learns which of the names in the files an agent may be using.
func (im *importer) findLiveSources(ctx context.Context) error {
	if !im.set.NamesSources {
		return nil
	}
	ctx, cancel := im.patiently(ctx)
	defer cancel()
	answer, err := im.client.Sources(ctx, api.LeaseSource, "", client.All)
	if err != nil {
		return fmt.Errorf("list the cluster's lease sources, as an import with source or until_released must: %w", err)
	}
	im.live = map[string]bool{}
	for _, s := range answer.Sources {
		im.live[s.Name] = s.State != api.SourceEnded && s.State != api.SourceRetired
	}
	return nil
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
// One that the files name ends with each request, so a failed import never leaves it
// waiting. If it is live, its progress is its agent's to state.
func (im *importer) sendLeases(ctx context.Context, from sender, events []api.Event) ([]api.TooLate, error) {
	scope, err := from.scope.API()
	if err != nil {
		return nil, err
	}
	request := api.LeaseRequest{Source: from.source, Scope: scope, Events: events}
	if from.source == im.leaseSource {
		request.CompleteBefore = time.Unix(0, im.holdAt)
	} else {
		request.Last = !im.live[from.source]
	}
	return im.post(ctx, request)
}

func (im *importer) post(ctx context.Context, request api.LeaseRequest) ([]api.TooLate, error) {
	ctx, cancel := im.patiently(ctx)
	defer cancel()
	answer, err := im.client.SendLeases(ctx, request)
	if err == nil {
		err = im.answeredBy(answer.ClusterID)
	}
	if im.first == nil && err == nil {
		im.first = &answer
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
	end := api.LeaseRequest{Source: im.leaseSource, Last: true}
	if im.first != nil {
		end.Listed = im.first.RestoredAt // A backup may have been taken during an earlier try.
	}
	_, err := im.post(ctx, end)
	return err
}
