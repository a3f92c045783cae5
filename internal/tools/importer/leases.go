package importer

import (
	"cmp"
	"context"
	"crypto/rand"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"time"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/base/wait"
	"github.com/leasemap/leasemap/internal/tools/records"
	"github.com/leasemap/leasemap/wire"
)

// eventsPerRequest keeps a request near 1.5 MB, so that it does not hold up other sources.
const eventsPerRequest = 10_000

// surveyEvents finds the oldest event, and names the import's own lease source after
// the events, so that any import that sends them all ends the hold that a failed one left.
func (im *importer) surveyEvents(context.Context) error {
	var parts, formerParts []string
	for events, err := range im.set.Events() {
		if err != nil {
			return err
		}
		digest, former := sha256.New(), sha256.New()
		for _, record := range events {
			e := record.Event
			fmt.Fprintln(io.MultiWriter(digest, former), e.Kind, e.Time.UnixNano(), e.Address, e.Workload, e.Service, e.Port)
			fmt.Fprintln(digest, e.Prefix, e.Role, e.Backend, e.BackendPort, e.UntilReleased, record.Source, record.Scope)
			if im.oldestEvent.IsZero() || e.Time.Before(im.oldestEvent) {
				im.oldestEvent = e.Time
			}
			// A row's end may lie far ahead, and says nothing of the leases that begin before it.
			if record.Began.IsZero() && e.Time.After(im.newestEvent) {
				im.newestEvent = e.Time
			}
		}
		parts, formerParts = append(parts, string(digest.Sum(nil))), append(formerParts, string(former.Sum(nil)))
	}
	if len(parts) == 0 {
		return nil
	}
	im.leaseRun, im.leaseSource = rand.Text()[:16], nameAfter(parts)
	im.leaseSource = cmp.Or(im.formerSource(formerParts), im.leaseSource)
	return nil
}

// mostNamed bounds the parts that are hashed in the search for a former name, to a fraction of a second.
const mostNamed = 1 << 20

// formerSource returns the lease source of an unfinished import of these events by a release up to 0.4.0, if
// there is one. Those named it after the files too, and after less of each event. They made each file known before
// they sent its flows, so one that the cluster does not know may have been added since. So may others, fewest first.
func (im *importer) formerSource(digests []string) string {
	unfinished := slices.DeleteFunc(slices.Clone(im.earlier.Sources), func(name string) bool {
		return name == im.leaseSource || name != api.ImportPrefix+idOf(name)
	})
	type choice struct {
		files []*records.File
		// from is the first of them that may be left out next.
		from int
	}
	known := slices.DeleteFunc(slices.Clone(im.files), func(f *records.File) bool { return f.ID != "" && !im.begun(f.ID) })
	choices, most := []choice{{im.files, len(im.files)}, {known, 0}}, mostNamed/(len(digests)+len(known))
	for i := 0; i < len(choices) && len(unfinished) > 0; i++ {
		c := choices[i]
		for _, emptyID := range []string{formerEmptyID, ""} {
			if name := formerName(digests, c.files, emptyID); slices.Contains(unfinished, name) {
				return name
			}
		}
		for j := c.from; j < len(c.files) && len(choices) < most; j++ {
			if c.files[j].ID != "" {
				choices = append(choices, choice{slices.Concat(c.files[:j], c.files[j+1:]), j})
			}
		}
	}
	return ""
}

// formerEmptyID is the ID that releases up to 0.2.0 gave a file without flows. A cluster may still
// hold one of their imports.
const formerEmptyID = "e3b0c44298fc1c149afbf4c8"

func formerName(digests []string, files []*records.File, emptyID string) string {
	parts := slices.Clone(digests)
	for _, f := range files {
		parts = append(parts, cmp.Or(f.ID, emptyID))
	}
	return nameAfter(parts)
}

func nameAfter(parts []string) string {
	slices.Sort(parts)
	return fmt.Sprintf("%s%.6x", api.ImportPrefix, sha256.Sum256([]byte(strings.Join(slices.Compact(parts), ""))))
}

// begin places the lease hold, unless the events are too old for the cluster or at odds with it. It
// reports whether this import, or an earlier attempt at it, may now be holding the watermarks.
func (im *importer) begin(ctx context.Context) (held bool, err error) {
	if im.leaseSource == "" {
		return true, nil
	}
	resumed := slices.Contains(im.earlier.Sources, im.leaseSource)
	if err := im.tryOldEvents(ctx); err != nil {
		return resumed, err
	}
	if err := im.holdLeases(ctx); err != nil {
		return true, err
	}
	// History moves on until the hold stops it.
	if err = inOrder(ctx, im.tryOldEvents, im.findRenewals); isRefusal(err) && !resumed {
		im.newestEvent = time.Time{}
		return im.endLeases(ctx) != nil, err
	}
	return true, err
}

// isRefusal reports whether an error is with the files, so that no later run would do better.
func isRefusal(err error) bool {
	return api.CodeOf(err) == api.CodeExpired || errors.Is(err, errAtOdds) || errors.Is(err, errRepeats) || errors.Is(err, errMayRepeat)
}

// freshWithin is how far behind a node may be, unless its answers say that they are stale.
const freshWithin = 5 * time.Second

// holdLeases returns once the node that is asked has the hold, and so all that came before it.
func (im *importer) holdLeases(ctx context.Context) error {
	_, err := im.post(ctx, api.LeaseRequest{Source: im.leaseSource, CompleteBefore: time.Unix(0, im.holdAt)})
	for start := time.Now(); err == nil; wait.For(ctx, freshWithin/100) {
		if err = im.askEarlier(ctx); slices.Contains(im.earlier.Sources, im.leaseSource) || time.Since(start) > freshWithin {
			break
		}
	}
	return err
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
	if err := im.sendSome(ctx, func(time.Time) bool { return true }, im.recordEvents); err != nil {
		return err
	}
	return im.sendRenewals(ctx)
}

// sendSome sends the events whose times are wanted, and tells of each request that was taken.
func (im *importer) sendSome(ctx context.Context, wanted func(time.Time) bool, taken func(int, []api.TooLate)) error {
	for events, err := range im.set.Events() {
		if err != nil {
			return err
		}
		bySender := map[sender][]api.Event{}
		for _, e := range events {
			if from := (sender{e.Source, e.Scope}); wanted(e.Event.Time) && !im.isPast(&e) && (e.Event.Kind != api.Release || len(im.renewed) == 0 || !im.renewed[endOf(&e)]) {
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
