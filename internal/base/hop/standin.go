package hop

import (
	"crypto/sha256"
	"fmt"
)

// StandInFor names the workload that holds an address for the nanosecond between a release and its renewal.
func StandInFor(workload string) string {
	return fmt.Sprintf("renewal-%.6x", sha256.Sum256([]byte(workload)))
}
