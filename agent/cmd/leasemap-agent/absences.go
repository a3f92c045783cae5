package main

import (
	"cmp"
	"context"
	"encoding/json"
	"os"
	"path/filepath"
	"time"

	"github.com/google/renameio/v2/maybe"

	"github.com/leasemap/leasemap/client"
)

const (
	absencesFile = "absences"
	// excuseTimeout is short, since the probe has yet to start watching.
	excuseTimeout = 3 * time.Second
)

// absences has the time that a probe has watched under other names since it left each former one. The cluster would
// take that for a gap between the name's runs. Gaps inside it have the notices of the other names.
type absences struct {
	// Last is the name of the last run that sent all and ended.
	Last   string             `json:"last"`
	Former map[string]absence `json:"former,omitempty"`
}

type absence struct {
	From  time.Time `json:"from"`
	Until time.Time `json:"until"`
}

// readAbsences returns none if the file is missing or damaged, which costs only a needless notice.
func readAbsences(dir string) (a absences) {
	if data, err := os.ReadFile(filepath.Join(dir, absencesFile)); err != nil || json.Unmarshal(data, &a) != nil {
		return absences{}
	}
	return a
}

// excuse gives a name that comes back an empty run for its absence. It must come before the new run, since a notice stays.
func (a absences) excuse(ctx context.Context, c *client.Client, source string) error {
	away, found := a.Former[source]
	if !found {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, excuseTimeout)
	defer cancel()
	return sendEmptyRun(ctx, c, source, away.From, away.Until)
}

// record follows a run that has sent all and ended.
func (a absences) record(dir, source string, since, until time.Time) error {
	if a.Last == source && len(a.Former) == 0 {
		return nil
	}
	next := absences{Last: source, Former: map[string]absence{cmp.Or(a.Last, source): {since, until}}}
	for name, away := range a.Former {
		next.Former[name] = absence{away.From, until}
	}
	delete(next.Former, source)
	data, err := json.Marshal(next)
	if err != nil {
		return err
	}
	return maybe.WriteFile(filepath.Join(dir, absencesFile), data, 0o600)
}

func sendEmptyRun(ctx context.Context, c *client.Client, source string, from, until time.Time) error {
	run, err := c.NewProbe(client.ProbeConfig{Source: source, WatchingSince: from})
	if err != nil {
		return err
	}
	run.Advance(until)
	return run.Close(ctx)
}
