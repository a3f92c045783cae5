package report

import (
	"bytes"
	"encoding/json"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"
	"unicode/utf16"

	"golang.org/x/text/language"
	"golang.org/x/text/message"

	"github.com/leasemap/leasemap/api"
)

// Safe spells out whatever could steer a terminal or reorder its text: control
// characters, direction marks and bytes that are not UTF-8.
func Safe(s string) string {
	return escape(s, func(r rune) string { return strings.Trim(strconv.QuoteRuneToASCII(r), "'") })
}

// JSON lays a document out, on one line if compact. Characters that are not safe
// for a terminal become escapes, which leaves the document's meaning as it was.
func JSON(document []byte, compact bool) (string, error) {
	var out bytes.Buffer
	err := json.Compact(&out, document)
	if !compact {
		out.Reset()
		err = json.Indent(&out, bytes.TrimSpace(document), "", "  ")
	}
	return escape(out.String(), jsonEscape) + "\n", err
}

func jsonEscape(r rune) string {
	if r == '\n' { // Inside a string it is escaped already, so this one is layout.
		return "\n"
	}
	var text string
	for _, unit := range utf16.AppendRune(nil, r) {
		text += fmt.Sprintf(`\u%04x`, unit)
	}
	return text
}

func escape(s string, spell func(rune) string) string {
	var out strings.Builder
	for _, r := range s { // A stray byte comes out as U+FFFD.
		if strconv.IsPrint(r) {
			out.WriteRune(r)
		} else {
			out.WriteString(spell(r))
		}
	}
	return out.String()
}

var english = message.NewPrinter(language.English)

func count[N int | int64 | uint64](n N) string { return english.Sprintf("%d", n) }

// several gives a count with its noun, which must take a plain "s".
func several[N int | int64 | uint64](n N, noun string) string {
	if n == 1 {
		return "1 " + noun
	}
	return count(n) + " " + noun + "s"
}

// rate formats flows a second. A rate above zero never reads as zero.
func rate(r float64) string {
	switch {
	case r == 0:
		return "0"
	case r < 0.01:
		return "<0.01"
	case r < 10:
		return fmt.Sprintf("%.2f", r)
	}
	return english.Sprintf("%.0f", r)
}

func percent(part, whole int64) string {
	switch {
	case part == 0 || whole == 0:
		return "0%"
	case part*1000 < whole:
		return "<0.1%"
	}
	return fmt.Sprintf("%.1f%%", 100*float64(part)/float64(whole))
}

// perSecond counts only the time that was watched, so that neither a young cluster nor a
// window that has only just begun dilutes a rate.
func perSecond(flows int64, watchedSeconds float64) float64 {
	return float64(flows) / max(watchedSeconds, 1)
}

func averageRate(flows int64, c api.Coverage) string { return rate(perSecond(flows, c.WatchedSeconds)) }

// isSet is false for the zero time and for the epoch, which is a watermark's zero.
func isSet(t time.Time) bool { return t.Unix() > 0 }

func instant(t time.Time) string {
	if !isSet(t) {
		return "-"
	}
	return t.UTC().Format(time.DateTime) + " UTC"
}

// exact keeps the fraction of a second, which decides who held an address.
func exact(t time.Time) string {
	if t.IsZero() {
		return "-"
	}
	return t.UTC().Format(time.RFC3339Nano)
}

// clock leaves the date out if it is that of near.
func clock(t, near time.Time) string {
	if t.UTC().Format(time.DateOnly) == near.UTC().Format(time.DateOnly) {
		return t.UTC().Format(time.TimeOnly)
	}
	return t.UTC().Format(time.DateTime)
}

func span(from, to time.Time) string {
	return from.UTC().Format(time.DateTime) + " to " + clock(to, from) + " UTC"
}

func duration(s float64) string {
	return time.Duration(s * float64(time.Second)).Round(100 * time.Millisecond).String()
}

func path(names []string) string { return strings.Join(names, " > ") }

var bars = []rune("▁▂▃▄▅▆▇█")

// sparkline draws a series' rates against its own peak. A dot is no flows at all, and
// a blank is time that was not watched.
func sparkline(flows []int64, a *api.SeriesAnswer) string {
	if len(flows) == 0 || len(flows) != len(a.Points) {
		return ""
	}
	rates := make([]float64, len(flows))
	for i, point := range a.Points {
		rates[i] = perSecond(flows[i], point.WatchedSeconds)
	}
	peak := slices.Max(rates)
	line := make([]rune, len(rates))
	for i, r := range rates {
		switch {
		case r > 0:
			line[i] = bars[int(r/peak*float64(len(bars)-1)+0.5)]
		case a.Points[i].WatchedSeconds > 0:
			line[i] = '·'
		default:
			line[i] = ' '
		}
	}
	return string(line)
}
