package importer

import (
	"context"
	"crypto/rand"
	mathrand "math/rand/v2"
	"slices"
	"strings"
	"time"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/base/wait"
	"github.com/leasemap/leasemap/wire"
)

// Two imports may both pass the checks before either has placed its marks. So each looks again after
// that, and at least one sees the other's. That one withdraws its own, and begins again with the checks.

const (
	// withdrawnPrefix and an attempt name the source which says that the attempt's marks stand for nothing.
	withdrawnPrefix = api.ImportPrefix + "withdrawn-"
	// mostBackoff parts two imports that have both withdrawn.
	mostBackoff = time.Second
)

func newAttempt() string { return rand.Text()[:12] }

// earlierMarks returns the cluster's marks, by name.
func (im *importer) earlierMarks() (standing, withdrawn map[string]mark) {
	standing, withdrawn = map[string]mark{}, map[string]mark{}
	void := map[string]bool{}
	for _, name := range im.earlier.Sources {
		if attempt, ok := strings.CutPrefix(name, withdrawnPrefix); ok {
			void[attempt] = true
		}
	}
	for _, name := range im.earlier.Sources {
		if m, ok := parseMark(name); ok && void[m.attempt] {
			withdrawn[name] = m
		} else if ok {
			standing[name] = m
		}
	}
	return standing, withdrawn
}

// placeMarks goes just before the flows, so that an interrupted import is known if any may be in.
// Withdrawn marks go on holding the windows until the import ends or is refused.
func (im *importer) placeMarks(ctx context.Context) error {
	var withdrawn []source
	hold := wire.Header{CompleteBefore: im.holdAt}
	for {
		// Another import may have come while the lease events went.
		if len(withdrawn) > 0 || im.leaseSource != "" && len(im.sources) > 0 {
			if err := inOrder(ctx, im.askEarlier, im.checkOverlap); isRefusal(err) {
				return im.abandon(ctx, withdrawn, err)
			} else if err != nil {
				return err
			}
		}
		old, placed := im.oldMarks, im.newMarks
		if len(placed) > 0 {
			if err := im.state(ctx, placed, hold); err != nil {
				return err
			}
			if err := im.checkNewcomers(ctx); isRefusal(err) {
				if err := im.withdraw(ctx, placed[0].watchingSince); err != nil {
					return err
				}
				withdrawn = append(withdrawn, placed...)
				continue
			} else if err != nil {
				return err
			}
		}
		im.sources = slices.Concat(im.sources, old)
		err := im.state(ctx, im.sources, hold)
		im.sources = append(im.sources, placed...)
		return err
	}
}

// checkNewcomers checks the files again if other marks have come since the cluster was last asked.
func (im *importer) checkNewcomers(ctx context.Context) error {
	checked := im.checkedFiles()
	before, _ := im.earlierMarks()
	if err := im.askEarlier(ctx); err != nil {
		return err
	}
	now, _ := im.earlierMarks()
	for name, m := range now {
		if m.attempt != im.attempt && before[name].id == "" {
			return im.checkOverlapSince(ctx, checked)
		}
	}
	return nil
}

func (im *importer) withdraw(ctx context.Context, watchingSince int64) error {
	void := []source{{name: withdrawnPrefix + im.attempt, watchingSince: watchingSince}}
	if err := im.state(ctx, void, wire.Header{CompleteBefore: im.holdAt, Last: true}); err != nil {
		return err
	}
	im.forget(void)
	im.attempt = newAttempt()
	wait.For(ctx, mathrand.N(mostBackoff))
	return context.Cause(ctx)
}

// abandon ends the withdrawn marks of files that are refused, and returns the refusal.
func (im *importer) abandon(ctx context.Context, withdrawn []source, refusal error) error {
	for i := range withdrawn {
		withdrawn[i].endsAt = 0 // None of their time was watched.
	}
	if im.state(ctx, withdrawn, wire.Header{CompleteBefore: im.holdAt, Last: true}) == nil {
		im.forget(withdrawn)
	}
	return refusal
}

// forget keeps sources that have ended out of the advice.
func (im *importer) forget(ended []source) {
	im.spoken = slices.DeleteFunc(im.spoken, func(name string) bool {
		return slices.ContainsFunc(ended, func(s source) bool { return s.name == name })
	})
}
