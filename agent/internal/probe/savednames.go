package probe

import (
	"context"
	"encoding/json"
	"errors"
	"io/fs"
	"maps"
	"net/netip"
	"os"
	"slices"
	"time"

	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/internal/base/wait"
)

const namesVersion = 1

// savedNames is what NamesFile has of drops. A run's first description replaces the last run's, about which others may have yet to ask.
type savedNames struct {
	Version int                       `json:"version"`
	Stated  []savedName               `json:"stated"`
	Unnamed map[netip.Addr]hop.Window `json:"unnamed"`
	Masks   []netip.Addr              `json:"masks"`
}

type savedName struct {
	Name   netip.Addr `json:"name"`
	Window hop.Window `json:"window"`
	Sender netip.Addr `json:"sender,omitzero"`
}

// A nameSaver makes one write at a time. The audit's mutex guards it.
//
// Invariant: progress passes a call only once its name is saved, unless the disk fails or takes over saveWithin.
// So a kill loses only names whose windows get the notice of a gap between runs.
type nameSaver struct {
	write func(file string, data []byte, perm fs.FileMode) error
	// unsaved has the calls whose names wait for the next write, and saving those of the one that started at began.
	unsaved, saving period
	began           time.Time
	failing         bool
}

// awaited returns the calls that progress waits for.
func (s *nameSaver) awaited() period {
	if time.Since(s.began) > saveWithin {
		return period{}
	}
	return s.unsaved.with(s.saving)
}

// restateLocked has the cluster and the next run told of the names, which some calls have changed.
func (a *audit) restateLocked(calls period) {
	if signal(a.changed); a.NamesFile == "" {
		return
	}
	if a.saver.unsaved = a.saver.unsaved.with(calls); a.saver.began.IsZero() {
		a.saver.began = time.Now()
		go a.saveNames()
	}
}

// saveNames returns once none is unsaved.
func (a *audit) saveNames() {
	a.mu.Lock()
	defer a.mu.Unlock()
	s := &a.saver
	for s.unsaved != (period{}) {
		s.saving, s.unsaved, s.began = s.unsaved, period{}, time.Now()
		saved := savedNames{Version: namesVersion, Unnamed: maps.Clone(a.drops.unnamed), Masks: slices.Collect(maps.Keys(a.drops.masks))}
		for name, stated := range a.drops.stated {
			saved.Stated = append(saved.Stated, savedName{name, stated.window, stated.sender})
		}
		a.mu.Unlock()
		data, err := json.Marshal(saved)
		if err == nil {
			err = s.write(a.NamesFile, data, 0o600)
		}
		if err != nil && !s.failing {
			a.Log.Warn("can't save which datagrams this machine has stopped", "reason", err)
		}
		a.mu.Lock()
		s.failing = err != nil
	}
	s.saving, s.began = period{}, time.Time{}
}

func (a *audit) awaitSaved(ctx context.Context) {
	for {
		a.mu.Lock()
		awaited := a.saver.awaited()
		a.mu.Unlock()
		if awaited == (period{}) || !wait.For(ctx, saveWithin/100) {
			return
		}
	}
}

// resumeNames states the last run's names again, for the rest of their time.
func (a *audit) resumeNames() error {
	data, err := os.ReadFile(a.NamesFile)
	if a.NamesFile == "" || errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	var saved savedNames
	if err == nil && (json.Unmarshal(data, &saved) != nil || saved.Version != namesVersion) {
		err = errors.New(a.NamesFile + " is damaged, or from another release")
	}
	if err != nil {
		return err
	}
	now, oldest := hop.At(a.since).Window(), hop.At(a.since.Add(-keepNamesFor)).Window()
	for _, mask := range saved.Masks {
		saved.Stated = append(saved.Stated, savedName{Name: mask, Window: now})
	}
	for _, s := range saved.Stated {
		if s.Window >= oldest && standIns.Contains(s.Name) {
			a.drops.stated[s.Name] = statedName{min(s.Window, now+1), s.Sender} // The clock may have been set back.
		}
	}
	for sender, w := range saved.Unnamed {
		if w >= oldest && sender.IsValid() {
			a.drops.leaveUnnamed(statedName{min(w, now+1), sender})
		}
	}
	return nil
}
