package importer

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/tools/records"
	"github.com/leasemap/leasemap/wire"
)

// eventsPerRequest keeps a request near 1.5 MB, so that it does not hold up other sources.
const eventsPerRequest = 10_000

// surveyEvents finds the oldest event, and makes an import of each file that has events. It is named after the
// file's place, and has the digest of all the events. So a command with the same file, or the same events, takes it over.
func (im *importer) surveyEvents(context.Context) error {
	var sum uint64 // Files are read side by side, so their events come in any order.
	var text []byte
	for events, err := range im.set.Events() {
		if err != nil {
			return err
		}
		for _, record := range events {
			e := record.Event
			text = fmt.Appendln(text[:0], e.Kind, e.Time.UnixNano(), e.Address, e.Workload, e.Service, e.Port,
				e.Prefix, e.Role, e.Backend, e.BackendPort, e.UntilReleased, e.End.UnixNano(), record.Source, record.Scope)
			if sum += xxhash.Sum64(text); im.oldestEvent.IsZero() || e.Time.Before(im.oldestEvent) {
				im.oldestEvent = e.Time
			}
		}
	}
	digest, names := strconv.FormatUint(sum, 16), map[string]bool{}
	for _, f := range im.set.Files {
		place, lasting := locate(f)
		name := nameAfter(im.Feed, place)
		if !lasting {
			name = nameAfter(im.Feed, digest)
		}
		if (f.Events > 0 || f.LastSeen != 0 && im.set.HubbleLeases > 0) && !names[name] {
			names[name], im.leaseImports = true, append(im.leaseImports, api.Import{Name: name, Feed: im.Feed, Digest: digest, File: label(place)})
		}
	}
	return nil
}

// tryOldEvents sends those from before all history, which are sent again with the rest. The cluster
// takes one only if it has it already. If it refuses any, those that would change nothing are left out.
func (im *importer) tryOldEvents(ctx context.Context) error {
	history := time.Unix(0, im.expiredBefore())
	if !im.oldestEvent.Before(history) {
		return nil
	}
	try := func() error { return im.sendSome(ctx, history.After, func(int, []api.TooLate) {}) }
	err := try()
	if api.CodeOf(err) == api.CodeExpired && im.findPast(ctx, history) == nil && len(im.past) > 0 {
		return try()
	}
	return err
}

// A sender is what the events of one request have in common.
type sender struct {
	source string
	scope  wire.Scope
}

// sendEvents goes before the flows, so that the cluster has nothing to correct.
func (im *importer) sendEvents(ctx context.Context) error {
	if im.oldestEvent.IsZero() {
		return nil
	}
	// History has moved on until the hold stopped it.
	if err := inOrder(ctx, im.askEarlier, im.tryOldEvents); err != nil {
		return err
	}
	if err := im.sendSome(ctx, func(time.Time) bool { return true }, im.recordEvents); err != nil {
		return err
	}
	return im.checkRenewals(ctx)
}

// sendSome sends the events whose times are wanted, and tells of each request that was taken.
func (im *importer) sendSome(ctx context.Context, wanted func(time.Time) bool, taken func(int, []api.TooLate)) error {
	for events, err := range im.set.Events() {
		if err != nil {
			return err
		}
		bySender := map[sender][]api.Event{}
		for _, e := range events {
			if from := (sender{e.Source, e.Scope}); wanted(e.Event.Time) && !im.isPast(&e) {
				bySender[from] = append(bySender[from], e.Event)
			}
		}
		for from, all := range bySender {
			for some := range slices.Chunk(all, eventsPerRequest) {
				tooLate, err := im.sendLeases(ctx, from, some)
				if err != nil {
					return err
				}
				taken(len(some), tooLate)
			}
		}
	}
	return nil
}

// sendLeases sends one request. Only the import's own source holds the watermarks.
// The progress of an event's source is its agent's to state, if it has one.
func (im *importer) sendLeases(ctx context.Context, from sender, events []api.Event) ([]api.TooLate, error) {
	scope, err := from.scope.API()
	if err != nil {
		return nil, err
	}
	tooLate, err := im.post(ctx, api.LeaseRequest{Source: from.source, Scope: scope, Events: events, EventsOnly: true})
	if api.CodeOf(err) == api.CodeExpired {
		err = fmt.Errorf("a lease event is too old for this cluster; use a new one, or give it a later time: %w", err)
	}
	return tooLate, err
}

func (im *importer) post(ctx context.Context, request api.LeaseRequest) ([]api.TooLate, error) {
	ctx, cancel := im.patiently(ctx)
	defer cancel()
	answer, err := im.client.SendLeases(ctx, request)
	if err == nil {
		// A row with no end says nothing against an end that the cluster has.
		answer.TooLate = slices.DeleteFunc(answer.TooLate, func(late api.TooLate) bool { return late.EffectiveFrom.Equal(records.Endless) })
		err = checkEnds(request.Events, &answer)
	}
	return answer.TooLate, err
}

var errAtOdds = errors.New("a row is at odds with the cluster")

// checkEnds stops the import at a row that moves a term's end later, which has no effect. A cluster calls that row too late until its own end.
func checkEnds(events []api.Event, answer *api.LeaseResponse) error {
	for _, late := range answer.TooLate {
		if e := events[late.Index]; late.EffectiveFrom.Equal(e.End) && e.End.After(answer.SettledBefore) {
			return fmt.Errorf("%w: it leases %v to %s from %s to %s, and the cluster has an earlier end of that term; "+
				"if the row is a renewal, start it then, and otherwise end it then", errAtOdds, e.Range(), e.Workload, stamp(e.Time), stamp(e.End))
		}
	}
	return nil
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
