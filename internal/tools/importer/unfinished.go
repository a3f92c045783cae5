package importer

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/client"
)

// Abandon gives up the open imports of a source, and ends its hold. It reports whether there was any.
func Abandon(ctx context.Context, c *client.Client, name string) (held bool, err error) {
	if !strings.HasPrefix(name, api.ImportPrefix) {
		return false, fmt.Errorf("%q is no import's source; leasemap imports lists them", name)
	}
	var earlier api.ImportsAnswer
	if err := c.Get(ctx, api.ImportsPath, nil, &earlier); err != nil {
		return false, err
	}
	own := map[string]bool{}
	for _, i := range earlier.Imports {
		own[i.Name] = i.Source == name
	}
	for _, s := range earlier.Sources {
		if s.Kind == api.FlowSource && holds(s) && (s.Name == name || own[importOf(s.Name)]) {
			if err := markLegacyHold(ctx, c, s); err != nil {
				return true, err
			}
			if err := c.ChangeSource(ctx, api.SourceChange{Name: s.Name, Kind: s.Kind, Action: api.Retire}); err != nil {
				return true, err
			}
			held = true
		}
	}
	// The node that was asked may not have heard of the hold yet.
	err = c.ChangeSource(ctx, api.SourceChange{Name: name, Kind: api.LeaseSource, Action: api.Retire})
	if api.CodeOf(err) == api.CodeNotFound {
		return held, nil
	}
	return true, err
}

// markLegacyHold says that the flows which a hold of release 0.4.1 was waiting for are lost. It has no
// batch of its own to date them by, so they may be of any time since.
func markLegacyHold(ctx context.Context, c *client.Client, s api.Source) error {
	if !strings.Contains(s.Name, "-hold-") || s.Progress.IsZero() {
		return nil
	}
	gap := api.ImportGap{Source: api.ImportPrefix + importOf(s.Name), First: s.Progress, Lost: 1}
	gap.Last = slices.MaxFunc([]time.Time{s.Progress, time.Now()}, time.Time.Compare)
	return c.Post(ctx, api.ImportsPath, api.ImportRequest{Source: s.Name, Feed: api.DefaultFeed, HoldAt: s.Progress, Finish: true, Gaps: []api.ImportGap{gap}}, nil)
}

func holds(s api.Source) bool { return s.State != api.SourceEnded && s.State != api.SourceRetired }

// noteTakeovers tells the result what beginning some imports has done to the unfinished ones.
func (im *importer) noteTakeovers(begun []api.Import) {
	im.result.Holding = im.otherHolds(begun, im.settles)
	for _, old := range im.earlier.Imports {
		if slices.ContainsFunc(im.leaseImports, func(i api.Import) bool { return i.Name == old.Name && i.Digest != old.Digest }) {
			im.result.Replaced = append(im.result.Replaced, old.File)
		}
	}
}

// otherHolds returns the sources of the open imports that beginning some has not taken over, of the held flows
// that are not settled, and of earlier releases' unfinished imports.
func (im *importer) otherHolds(begun []api.Import, settled []string) (sources []string) {
	for _, s := range im.legacyHolds() {
		if !slices.ContainsFunc(begun, func(i api.Import) bool { return i.Name == importOf(s.Name) }) {
			sources = append(sources, s.Name)
		}
	}
	for _, old := range slices.Concat(im.earlier.Imports, im.earlier.Held) {
		takesOver := func(i api.Import) bool { return i.Name == old.Name || i.Flows == 0 && i.Digest == old.Digest }
		holding := old.State == api.ImportOpen || old.State == api.ImportHeld && !slices.Contains(settled, old.Name)
		if holding && !slices.Contains(sources, old.Source) && !slices.ContainsFunc(begun, takesOver) {
			sources = append(sources, old.Source)
		}
	}
	return sources
}
