package region

import (
	"fmt"
	"strconv"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/base/compat"
)

// VersionHeader names the cluster version in whose formats a request and its reply are written.
// A heartbeat has none, since every release reads it.
const VersionHeader = "Leasemap-Version"

// anyVersion is a heartbeat's.
const anyVersion compat.Version = 0

// spoken returns the version in which to ask a region: the lower of the two clusters', if this build still runs it.
func (p *peer) spoken(theirs Heartbeat) compat.Version {
	return max(compat.Oldest, min(compat.Version(p.ownVersion.Load()), theirs.Version))
}

func (p *peer) lastHeard() Heartbeat {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.last
}

// checkBuild refuses a node that could read none of this one's requests.
func (p *peer) checkBuild(theirs Heartbeat) error {
	if err := theirs.Build.Check(p.spoken(theirs)); err != nil {
		return fmt.Errorf("its release is too far from this region's, which %w", err)
	}
	return nil
}

// CheckVersion refuses a request whose VersionHeader this build does not run.
func CheckVersion(header string) *api.Error {
	if header == "" {
		return nil
	}
	v, err := strconv.ParseUint(header, 10, 8)
	if err != nil {
		return api.Errorf(api.CodeInvalid, "%s is not a cluster version", VersionHeader)
	}
	if err := compat.This("").Check(compat.Version(v)); err != nil {
		return api.Errorf(api.CodeConflict, "the request %v", err)
	}
	return nil
}
