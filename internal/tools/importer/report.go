package importer

import (
	"errors"
	"io"
	"strings"
	"time"

	"golang.org/x/text/language"
	"golang.org/x/text/message"

	"github.com/leasemap/leasemap/client"
)

var english = message.NewPrinter(language.English)

// Print says what became of the records, for a person.
func (r Result) Print(w io.Writer) {
	line := func(when bool, format string, args ...any) {
		if when {
			_, _ = english.Fprintf(w, format+"\n", args...)
		}
	}
	saved, duplicate, late := r.Flows[client.Saved], r.Flows[client.Duplicate], r.Flows[client.Late]
	refused := r.Flows[client.Refused] + r.Flows[client.Unknown]
	line(true, "Imported %d flows and %d lease events.", saved+duplicate, r.Events)
	line(duplicate > 0, "%d of the flows were there already, and count once.", duplicate)
	for _, name := range r.Forerunners {
		line(true, "The flows of %s were not sent, since an earlier import had it. If that one is unfinished, run it again.", name)
	}
	line(late > 0, "LATE: %d more flows went to the late ledger, since the windows before %s had closed.\n"+
		"Answers list them under \"late\", in no total. To count them, import into a cluster that has not passed their time.",
		late, r.ClosedBefore.UTC().Format(time.RFC3339))
	line(r.TooLate > 0, "TOO LATE: %d of the lease events are from before the settled time, and count only for flows from %s on.",
		r.TooLate, r.EffectiveFrom.UTC().Format(time.RFC3339))
	line(r.Past > 0, "%d more lease events are from before all history and would change nothing, so they were left out.", r.Past)
	line(refused > 0, "REFUSED: %d flows were not saved, since their batches reach back before the cluster's history.", refused)
	line(r.Unchecked, "This token can't read leases, so a row that renews a term of an earlier import ends with that term. The admin token can.")
	line(r.Events == 0 && saved > 0, "The files have no lease events, so these flows depend on the cluster's other lease sources.")
	line(saved+duplicate > 0, "The flows run from %s to %s.", r.From.UTC().Format(time.RFC3339), r.To.UTC().Format(time.RFC3339))
}

// Advice says how to finish the import or to end its hold.
func (u *Unfinished) Advice() string {
	var b strings.Builder
	b.WriteString("The import is unfinished, and may be keeping windows from becoming final.\n")
	switch {
	case errors.Is(u.Err, errMayRepeat):
		b.WriteString("If the files repeat no flows, run the same command with --distinct to finish it. Otherwise import the mended files, and then run:")
	case isRefusal(u.Err):
		b.WriteString("These files can't finish it. Import the mended files, and then run:")
	default:
		b.WriteString("Run the same command again to finish it; nothing will count twice. To give it up, run:")
	}
	if u.LeaseSource != "" {
		b.WriteString("\n  leasemap sources retire --kind leases " + u.LeaseSource)
	}
	for _, name := range u.FlowSources[:min(len(u.FlowSources), 2*sourcesPerFile)] {
		b.WriteString("\n  leasemap sources retire --kind flows " + name)
	}
	if len(u.FlowSources) > 2*sourcesPerFile {
		b.WriteString("\nand likewise for the other import- sources that leasemap sources lists")
	}
	return b.String()
}
