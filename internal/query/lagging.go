package query

import (
	"fmt"
	"strings"

	"github.com/leasemap/leasemap/internal/leases/control"
)

// byZone returns how many probes count picks in all, and a phrase that says how many are in each named zone.
func byZone(lagging control.Lagging, count func(control.ZoneLag) int) (total int, phrase string) {
	var parts []string
	for _, z := range lagging {
		if total += count(z); z.Zone != "" && count(z) > 0 {
			parts = append(parts, fmt.Sprintf("%d in zone %s", count(z), z.Zone))
		}
	}
	if len(parts) == 0 {
		return total, ""
	}
	return total, " (" + strings.Join(parts, ", ") + ")"
}
