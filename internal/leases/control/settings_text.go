package control

import (
	"fmt"
	"math"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/dustin/go-humanize"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/base/compat"
)

// The settings whose lowering can delete history.
const (
	RetentionSetting     = "retention"
	FineRetentionSetting = "fine-retention"
	HistoryBudgetSetting = "history-budget"
)

// The settings of the parked ledger.
const (
	ParkBudgetSetting   = "park-budget"
	ParkOverflowSetting = "park-overflow"
)

const (
	day = 24 * time.Hour
	// longestSetting keeps the sum of a time and a few settings within a hop.Time.
	longestSetting = 20 * 365 * day
	noBudget       = math.MaxInt64
	byTheDisks     = -1
)

// A Setting is one of the Settings that an operator can change, as flags and the API name it.
type Setting struct {
	Name, Help string
	// In returns the setting's place in s. It holds nanoseconds, or bytes if IsSize.
	In     func(s *Settings) *int64
	IsSize bool
	// Choices, unless nil, names its values instead, from 1.
	Choices []string
}

// AllSettings lists the settings in the order that they are shown.
func AllSettings() []Setting {
	duration := func(name, help string, in func(*Settings) *time.Duration) Setting {
		return Setting{Name: name, Help: help, In: func(s *Settings) *int64 { return (*int64)(in(s)) }}
	}
	return []Setting{
		duration("slack", "how far inferred progress stays behind a source's newest time",
			func(s *Settings) *time.Duration { return &s.Slack }),
		duration("pass-over", "how far behind the furthest a lease source holds settling",
			func(s *Settings) *time.Duration { return &s.PassOver }),
		duration("close-delay", "how far behind the clock windows close",
			func(s *Settings) *time.Duration { return &s.CloseDelay }),
		duration("silence", "how long a stuck flow source holds windows open",
			func(s *Settings) *time.Duration { return &s.Silence }),
		duration("mass-silence", "the same when many got stuck together",
			func(s *Settings) *time.Duration { return &s.MassSilence }),
		duration("outage-pause", "the longest that closing pauses after an outage",
			func(s *Settings) *time.Duration { return &s.OutagePause }),
		duration("future-limit", "how far ahead of the cluster's clock a record may be",
			func(s *Settings) *time.Duration { return &s.FutureLimit }),
		duration(RetentionSetting, "how far history reaches back from the final watermark",
			func(s *Settings) *time.Duration { return &s.Retention }),
		duration(FineRetentionSetting, "how much of history keeps single windows",
			func(s *Settings) *time.Duration { return &s.FineRetention }),
		{
			Name: HistoryBudgetSetting, Help: "the most that one copy of all history may take on disk",
			In: func(s *Settings) *int64 { return &s.HistoryBudget }, IsSize: true,
		},
		{
			Name: ParkBudgetSetting, Help: "the most that one copy of all parked flows may take on disk, or auto to go by the disks",
			In: func(s *Settings) *int64 { return &s.ParkBudget }, IsSize: true,
		},
		{
			Name: ParkOverflowSetting, Help: "beyond that, whether to refuse flows, or to unattribute the oldest ends in doubt",
			In: func(s *Settings) *int64 { return (*int64)(&s.ParkOverflow) }, Choices: []string{"refuse", "unattribute"},
		},
	}
}

// FindSetting returns the setting of that name.
func FindSetting(name string) (Setting, *api.Error) {
	var names []string
	for _, s := range AllSettings() {
		if s.Name == name {
			return s, nil
		}
		names = append(names, s.Name)
	}
	return Setting{}, api.Errorf(api.CodeNotFound, "no setting is named %.60q; they are %s", name, strings.Join(names, ", "))
}

// Parse reads a value of the setting, which is never 0.
func (s Setting) Parse(text string) (int64, error) {
	if at := slices.Index(s.Choices, text); at >= 0 {
		return int64(at + 1), nil
	} else if s.Choices != nil {
		return 0, fmt.Errorf("%.60q is not %s", text, strings.Join(s.Choices, " or "))
	}
	if !s.IsSize {
		d, err := api.ParseSince(text)
		if d > longestSetting {
			return 0, fmt.Errorf("%q is over the limit, %s", text, s.Format(int64(longestSetting)))
		}
		return int64(d), err
	}
	if text == "none" {
		return noBudget, nil
	} else if text == "auto" && s.Name == ParkBudgetSetting {
		return byTheDisks, nil
	}
	// The library would drop a comma, and read 1,5GB as 15GB.
	bytes, err := humanize.ParseBytes(text)
	if err != nil || bytes == 0 || bytes > noBudget || strings.Contains(text, ",") {
		return 0, fmt.Errorf("%.60q is not a size such as 500MB or 1.5GB, or none", text)
	}
	return int64(bytes), nil
}

// Format writes a value so that Parse reads it exactly.
func (s Setting) Format(value int64) string {
	d := time.Duration(value)
	switch {
	case s.Choices != nil:
		return s.Choices[max(0, value-1)]
	case s.IsSize && (value == 0 || value == noBudget):
		return "none"
	case s.IsSize && value == byTheDisks:
		return "auto"
	case s.IsSize && value%1e9 == 0:
		return fmt.Sprintf("%dGB", value/1e9)
	case s.IsSize:
		return strconv.FormatInt(value, 10)
	case d%day == 0:
		return fmt.Sprintf("%dd", d/day)
	case d%time.Hour == 0:
		return fmt.Sprintf("%dh", d/time.Hour)
	case d%time.Minute == 0:
		return fmt.Sprintf("%dm", d/time.Minute)
	}
	return d.String()
}

// Since returns the first cluster version in which the setting can have a value.
func (s Setting) Since(value int64) compat.Version {
	if s.Name == ParkBudgetSetting && value == byTheDisks {
		return compat.Second
	}
	return compat.First
}
