package probe

import (
	"fmt"
	"net/netip"
	"time"
)

// hiddenFor is how far progress goes past a hidden call before the probe stops saying so.
const hiddenFor = 10 * time.Second

// hidden says why some recent calls can't be drawn for sure.
type hidden struct {
	reason string
	noted  time.Time
}

func (h *hidden) note(socket netip.AddrPort, why string) {
	h.say("calls to %s can't be followed to a container: %s", socket, why)
}

func (h *hidden) say(format string, args ...any) {
	if h.noted = time.Now(); h.reason == "" {
		h.reason = fmt.Sprintf(format, args...)
	}
}

// at returns the reason, until progress is well past the last such call.
func (h *hidden) at(progress time.Time) string {
	if progress.Sub(h.noted) > hiddenFor {
		h.reason = ""
	}
	return h.reason
}
