package report

import "github.com/leasemap/leasemap/api"

// failures is empty for none, so that a table without any loses the column.
func failures(failed int64) string {
	if failed == 0 {
		return ""
	}
	return count(failed)
}

// failing says who is failing to reach whom, and since when.
func (p *Page) failing(rows []api.Failing, total int, c api.Coverage) {
	headers := []string{"CALLER", "CALLEE", ">FAILED", ">OF FLOWS", "SINCE", "LAST FAILED", "NOTE"}
	// The ghosts of a failing caller fail too, and must not push the victims off the page.
	ghosts, others := partition(rows, func(f api.Failing) bool { return f.Likely == api.LikelyGhost })
	t := tabulate(append(others, ghosts...), headers, func(f api.Failing) []string {
		var last, note string
		if !f.LastFailed.IsZero() {
			last = clock(f.LastFailed, c.To)
		}
		since := clock(f.Since, c.To)
		if f.Since.Equal(c.From) {
			since += " or earlier"
		}
		if !f.Confirmed {
			note = labelled("unconfirmed", f.Likely)
		}
		return []string{f.Caller, f.Callee, count(f.Failed), percent(f.Failed, f.Flows), since, last, note}
	}).of(total)
	t.mark = failingMark
	p.section(t, "Failing (%s): calls that were refused or had no answer", count(t.total))
}
