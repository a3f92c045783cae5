package importer

import (
	"errors"
	"fmt"
	"io"
	"strings"
	"time"

	"golang.org/x/text/language"
	"golang.org/x/text/message"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/client"
)

var english = message.NewPrinter(language.English)

// Print says what became of the records, for a person.
func (r Result) Print(w io.Writer) {
	line := func(when bool, format string, args ...any) {
		if r.Logged { // The notice keeps its name.
			format = strings.NewReplacer("flows_lost", "flows_lost", "flows", "records").Replace(format)
		}
		if when {
			_, _ = english.Fprintf(w, format+"\n", args...)
		}
	}
	saved, duplicate, late := r.Flows[client.Saved], r.Flows[client.Duplicate], r.Flows[client.Late]
	refused := r.Flows[client.Refused] + r.Flows[client.Unknown]
	line(true, "Imported %d flows and %d lease events.", saved+duplicate, r.Events)
	line(duplicate > 0, "%d of the flows were there already, and count once.", duplicate)
	line(r.Skipped > 0, "SKIPPED: %d more flows were left out, since earlier imports of the feed cover their times.", r.Skipped)
	line(r.Marked, "Some of them may be in no import, so their windows are marked flows_lost.")
	line(r.Blind, "The capture's windows are marked probe_blind, so no answer about them is an all-clear. Give --unfiltered for one that has every node and no filter.")
	line(late > 0, "LATE: %d more flows went to the late ledger, since the windows before %s had closed.\n"+
		"Answers list them under \"late\", in no total. To count them, import into a cluster that has not passed their time.",
		late, r.ClosedBefore.UTC().Format(time.RFC3339))
	line(r.TooLate > 0, "TOO LATE: %d of the lease events are from before the settled time, and count only for flows from %s on.",
		r.TooLate, r.EffectiveFrom.UTC().Format(time.RFC3339))
	line(r.Past > 0, "%d more lease events are from before all history and would change nothing, so they were left out.", r.Past)
	line(r.Expired > 0, "%d more flows, which an earlier command had, are from before all history, so they were left out.", r.Expired)
	line(refused > 0, "REFUSED: %d flows were not saved, since they are from before the cluster's history.", refused)
	for _, file := range r.Replaced {
		line(true, "This took over an unfinished import of %s, which had other lease events. Those that it had sent still count.", file)
	}
	line(r.Events == 0 && saved > 0, "The files have no lease events, so these flows depend on the cluster's other lease sources.")
	line(r.Held > 0, "HELD: %d more flows were not sent, since later rows may change them. Give the feed's next command these files too: %s", r.Held, strings.Join(r.HeldIn, " "))
	line(r.Awaiting != "", "No later window becomes final until this feed has an import without --more, or you run:\n%s", abandonCommand+r.Awaiting)
	line(saved+duplicate > 0, "The flows run from %s to %s.", r.From.UTC().Format(time.RFC3339), r.To.UTC().Format(time.RFC3339))
}

// namedHolds bounds the lines of PrintHolding.
const namedHolds = 8

// PrintHolding names the other imports that keep windows from becoming final.
func (r Result) PrintHolding(w io.Writer) {
	if len(r.Holding) > 0 {
		fmt.Fprintln(w, "These imports are at work, were interrupted or hold flows back, and keep windows from becoming final. Run them again, or give them up with:")
	}
	for _, name := range r.Holding[:min(len(r.Holding), namedHolds)] {
		fmt.Fprintln(w, abandonCommand+name)
	}
}

const abandonCommand = "  leasemap imports abandon "

// Advice says how to finish the import or to end its hold.
func (u *Unfinished) Advice() string {
	again := "Run the same command again"
	if api.CodeOf(u.Err) == api.CodeExpired || errors.Is(u.Err, errAtOdds) {
		again = "Mend the lease rows, and run the same command again"
	}
	return "The import is unfinished, and may be keeping windows from becoming final.\n" +
		again + " to finish it; nothing will count twice. To give it up, run:\n" + abandonCommand + u.Source
}

func stamp(t time.Time) string { return t.UTC().Format(time.RFC3339Nano) }
