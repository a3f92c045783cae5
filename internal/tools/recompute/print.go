package recompute

import (
	"bufio"
	"encoding/json"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/leasemap/leasemap/api"
)

// MaxPrinted bounds the differences that a comparison prints.
const MaxPrinted = 50

// Print says what was compared, and lists the first differences.
func (c Comparison) Print(w io.Writer) {
	for _, line := range c.Differences[:min(len(c.Differences), MaxPrinted)] {
		fmt.Fprintln(w, line)
	}
	fmt.Fprintf(w, "Final windows compared: %d, with %d flows. Rows that differ: %d.\n", c.Compared, c.Flows, len(c.Differences))
	if c.Expired > 0 {
		fmt.Fprintf(w, "Windows older than the cluster's history, and so not compared: %d.\n", c.Expired)
	}
	if c.Partial > 0 {
		fmt.Fprintf(w, "Windows in an hour that the files cover only in part, and so not compared: %d.\n", c.Partial)
	}
	if c.Late > 0 {
		fmt.Fprintf(w, "Windows with late records, whose possible calls were not compared: %d.\n", c.Late)
	}
	if c.Reread > 0 {
		fmt.Fprintf(w, "Windows from before the upgrade whose requests differ, as an earlier release may have read the logs otherwise: %d.\n", c.Reread)
	}
	if c.NotFinal > 0 {
		fmt.Fprintf(w, "Windows not final yet, and so not compared: %d.\n", c.NotFinal)
	}
}

// parts returns the result's windows one by one, or else the whole of it.
func (r Result) parts(byWindow bool) []Result {
	if !byWindow {
		return []Result{r}
	}
	parts := make([]Result, len(r))
	for i := range r {
		parts[i] = r[i : i+1]
	}
	return parts
}

// WriteText lists the hops, edges and relays, summed or for each window.
func (r Result) WriteText(w io.Writer, byWindow bool) error {
	out := bufio.NewWriter(w)
	if len(r) == 0 {
		fmt.Fprintln(out, "No flows.")
		return out.Flush()
	}
	for i, part := range r.parts(byWindow) {
		if i > 0 {
			fmt.Fprintln(out)
		}
		from, to := part.Span()
		sum := part.Total()
		fmt.Fprintf(out, "Flows from %s to %s: %d\n", from.Format(time.RFC3339), to.Format(time.RFC3339), sum.Flows())
		writeRows(out, "Edges", sum.Edges, sum.FailedEdges)
		writeRows(out, "Relays", sum.Relays, sum.FailedRelays)
		writeRows(out, "Hops", sum.Hops, sum.FailedHops)
		writeRows(out, "Requests, in no total", sum.Requests, sum.Errors)
		possible := sum.Possible()
		if len(possible) > 0 {
			fmt.Fprint(out, "\nPossible calls, in no total\n")
		}
		for _, s := range Sorted(possible) {
			fmt.Fprintf(out, "%10s  %v\n", [...]string{"", "failed"}[possible[s]], s)
		}
	}
	return out.Flush()
}

func writeRows[R Row](w io.Writer, title string, rows, failed map[R]int64) {
	if len(rows) > 0 {
		fmt.Fprintf(w, "\n%s\n", title)
	}
	for _, row := range Sorted(rows) {
		fmt.Fprintf(w, "%10d  %v", rows[row], row)
		if failed[row] > 0 {
			fmt.Fprintf(w, "  (%d failed)", failed[row])
		}
		fmt.Fprintln(w)
	}
}

// WriteJSON writes one line of JSON for the sum, or one for each window. Its fields
// have the names that they have in the HTTP API. A line has those of some outages that begin in its time.
func (r Result) WriteJSON(w io.Writer, byWindow bool, outages []api.Outage) error {
	type object = map[string]any
	for _, part := range r.parts(byWindow) {
		from, to := part.Span()
		sum := part.Total()
		hops, edges, relays := []object{}, []object{}, []object{}
		for _, h := range Sorted(sum.Hops) {
			hops = append(hops, object{"caller": h.Caller, "callee": h.Callee, "port": h.Port, "flows": sum.Hops[h], "failed": sum.FailedHops[h]})
		}
		for _, e := range Sorted(sum.Edges) {
			edges = append(edges, object{"caller": e.Caller, "callee": e.Callee, "via": e.Via.Names(), "unresolved": e.Unresolved,
				"flows": sum.Edges[e], "failed": sum.FailedEdges[e]})
		}
		for _, relay := range Sorted(sum.Relays) {
			relays = append(relays, object{"caller": relay.Caller, "callee": relay.Callee, "flows": sum.Relays[relay], "failed": sum.FailedRelays[relay]})
		}
		line := object{"from": from, "to": to, "flows": sum.Flows(), "hops": hops, "edges": edges, "relays": relays}
		var requests, callers []object
		for _, c := range Sorted(sum.Requests) {
			requests = append(requests, object{"caller": c.Caller, "callee": c.Callee, "via": c.Via.Names(), "unresolved": c.Unresolved, "relay": c.Relay,
				"requests": sum.Requests[c], "errors": sum.Errors[c]})
			line["logged"] = requests
		}
		possible := sum.Possible()
		for _, s := range Sorted(possible) {
			callers = append(callers, object{"caller": s.Caller, "callee": s.Callee, "via": s.Via, "reason": s.Reason, "failed": possible[s] > 0})
			line["possible_callers"] = callers
		}
		if begun := slices.DeleteFunc(slices.Clone(outages), func(o api.Outage) bool { return o.Since.Before(from) || !o.Since.Before(to) }); len(begun) > 0 {
			line["outages"] = begun
		}
		if err := json.NewEncoder(w).Encode(line); err != nil {
			return err
		}
	}
	return nil
}
