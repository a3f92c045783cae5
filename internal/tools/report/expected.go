package report

import (
	"strconv"

	"github.com/leasemap/leasemap/api"
)

// ExpectedFailures lists the failures that have been declared harmless.
func (p *Page) ExpectedFailures(a *api.ExpectedFailuresAnswer) {
	if len(a.Expected) == 0 {
		p.line(plain, "No failures are expected.")
	}
	p.section(tabulate(a.Expected, []string{"CALLER", "CALLEE", "PORT", "UNTIL", "WHY"}, func(e api.ExpectedFailure) []string {
		port := "any"
		if e.Port != 0 {
			port = strconv.Itoa(int(e.Port))
		}
		return []string{e.Caller, e.Callee, port, instant(e.Until), e.Why}
	}), "Expected failures, which never page")
}
