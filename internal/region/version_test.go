package region

import (
	"fmt"
	"strings"
	"testing"

	"github.com/leasemap/leasemap/internal/base/compat"
)

func TestARegionIsAskedOnlyInAVersionThatBothRun(t *testing.T) {
	const ours = compat.Newest
	p := &peer{}
	p.ownVersion.Store(uint32(ours))
	next := Heartbeat{Version: ours + 1, Build: compat.Build{Oldest: ours, Newest: ours + 1}}
	if err := p.hear(next); err != nil || p.spoken(p.lastHeard()) != ours {
		t.Errorf("a region that is one version ahead is asked in version %d: %v", p.spoken(p.lastHeard()), err)
	}
	further := Heartbeat{Version: ours + 1, Build: compat.Build{Oldest: ours + 1, Newest: ours + 2}}
	if err := p.hear(further); err == nil || !strings.Contains(err.Error(), "one release at a time") {
		t.Error("a region that is two releases ahead gives", err)
	}
}

func TestARequestInAnotherVersionIsRefused(t *testing.T) {
	for header, want := range map[string]string{"": "", fmt.Sprint(compat.Newest): "", "255": "newer release", fmt.Sprint(compat.Oldest - 1): "one release at a time", "262": "not a", "six": "not a"} {
		if refusal := CheckVersion(header); (refusal == nil) != (want == "") || refusal != nil && !strings.Contains(refusal.Message, want) {
			t.Errorf("%q gives %v, want %q", header, refusal, want)
		}
	}
}
