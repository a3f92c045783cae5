package report

import (
	"slices"
	"strconv"

	"github.com/leasemap/leasemap/api"
)

// Imports prints the open imports, and then the newest. A limit that is not positive prints all.
func (p *Page) Imports(all []api.Import, limit int) {
	if len(all) == 0 {
		p.line(plain, "No imports.")
	}
	var open, over []api.Import
	for _, i := range slices.Backward(all) {
		if i.State == api.ImportOpen || i.State == api.ImportHeld {
			open = append(open, i)
		} else {
			over = append(over, i)
		}
	}
	shown := slices.Concat(open, over)
	if limit > 0 {
		shown = shown[:min(limit, len(shown))]
	}
	rows := tabulate(shown, []string{"FEED", "STATE", "FIRST", "LAST", ">FLOWS", "FILE", "SOURCE"}, func(i api.Import) []string {
		if i.Flows == 0 {
			return []string{i.Feed, string(i.State), "", "", "leases", i.File, i.Source}
		}
		return []string{i.Feed, string(i.State), instant(i.First), instant(i.Last), strconv.Itoa(i.Flows), i.File, i.Source}
	})
	p.section(rows.of(len(all)), "%s, open ones first and then the newest", several(len(all), "import"))
}
