package httpapi

import (
	"slices"

	"github.com/leasemap/leasemap/api"
)

// advise ends each of an answer's warnings with what to do. That is the last step, since regions compare
// and merge their bare messages. A window's notices stay short: the warnings repeat them.
func advise(answer any) {
	var warnings *[]api.Warning
	switch a := answer.(type) {
	case interface{ Covered() *api.Coverage }:
		warnings = &a.Covered().Warnings
	case *api.Status:
		warnings = &a.Warnings
	case *api.WhoisAnswer:
		warnings = &a.Warnings
	case *api.HistoryAnswer:
		warnings = &a.Warnings
	case *api.ServicesAnswer:
		warnings = &a.Warnings
	default:
		return
	}
	*warnings = slices.Clone(*warnings)
	for i, w := range *warnings {
		(*warnings)[i] = w.Advised()
	}
}
