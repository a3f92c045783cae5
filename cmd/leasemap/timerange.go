package main

import (
	"errors"
	"fmt"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/leasemap/leasemap/client"
)

// A period is a flag for a length of time, which may be in days.
type period time.Duration

func (p *period) Type() string { return "duration" }

func (p *period) String() string {
	if *p == 0 {
		return ""
	}
	return time.Duration(*p).String()
}

func (p *period) Set(text string) error {
	d, err := time.ParseDuration(text)
	if days, ok := strings.CutSuffix(text, "d"); ok {
		var n int64
		n, err = strconv.ParseInt(days, 10, 16)
		d = time.Duration(n) * 24 * time.Hour
	}
	if err != nil || d <= 0 {
		return errors.New("want a length of time such as 90s, 5m, 24h or 7d")
	}
	*p = period(d)
	return nil
}

// A moment is a flag for an instant. One given as a time ago is fixed when it is parsed.
type moment struct{ time.Time }

func parseMoment(text string) (time.Time, error) {
	var ago period
	if ago.Set(text) == nil {
		return time.Now().Add(-time.Duration(ago)), nil
	}
	t, err := time.Parse(time.RFC3339Nano, text)
	if err != nil {
		return t, fmt.Errorf("want a time such as %s, or a time ago such as 10m", time.Now().UTC().Format(time.RFC3339))
	}
	return t, nil
}

func (m *moment) Type() string { return "time" }

func (m *moment) String() string {
	if m.IsZero() {
		return ""
	}
	return m.Format(time.RFC3339Nano)
}

func (m *moment) Set(text string) (err error) {
	m.Time, err = parseMoment(text)
	return err
}

// rangeFlags choose the range of a question.
type rangeFlags struct {
	since    period
	from, to moment
	regions  regionFlags
	labels   labelFlags
}

// register adds the flags. The usual length is the cluster's default, for the help text.
func (f *rangeFlags) register(cmd *cobra.Command, usual string) {
	flags := cmd.Flags()
	flags.Var(&f.since, "since", "the length of the range, such as 90s, 24h or 7d (default "+usual+")")
	flags.Var(&f.from, "from", "the start of the range, in RFC 3339 or as a time ago such as 10m")
	flags.Var(&f.to, "to-time", "the end of the range, likewise (default now)")
	cmd.MarkFlagsMutuallyExclusive("since", "from")
}

func (f *rangeFlags) query(caller, callee string, limit int) client.Query {
	return client.Query{
		Caller: caller, Callee: callee, From: f.from.Time, To: f.to.Time, Since: time.Duration(f.since), Limit: limit,
		CallerRegion: f.regions.caller, CalleeRegion: f.regions.callee, Region: f.regions.counted,
		CallerLabels: f.labels.caller, CalleeLabels: f.labels.callee, Labels: f.labels.listed,
	}
}

// viewFlags are the flags of a command that lists rows about a range.
type viewFlags struct {
	askFlags
	rangeFlags
	match string
}

func (f *viewFlags) query(caller, callee string, limit int) client.Query {
	q := f.rangeFlags.query(caller, callee, limit)
	q.Match = f.match
	return q
}

func (f *viewFlags) register(cmd *cobra.Command) {
	f.askFlags.register(cmd)
	f.registerLimit(cmd)
	f.rangeFlags.register(cmd, "5m")
	f.regions.register(cmd)
	cmd.Flags().StringVar(&f.match, "match", "", "only rows with a name that has this `TEXT` or fits it as a pattern, in any case")
}
