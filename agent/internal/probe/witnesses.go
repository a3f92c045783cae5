package probe

import (
	"net/netip"
	"time"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/base/hop"
)

// usualHold is about how long the follower holds a call to a published port.
const usualHold = 10 * time.Second

// A witness is a record that is in no total, less its time and its opener's port.
type witness struct {
	src, dst                       key
	port                           uint16
	failed, undirected, translated bool
	// adjacent marks one for a window next to its call's. It does not stand in for that window's own calls, whose addresses may have new tenants.
	adjacent bool
}

type windowWitness struct {
	witness
	window hop.Window
}

// witnesses sends each witness once in every window that has its calls, since an answer reads only its own range.
// If it forgets one, that is only sent again.
type witnesses struct {
	sweep time.Duration
	// since is when this run began, and progress the time before which no record may be dated.
	since, progress time.Time

	sent memory[windowWitness]
	// window is the present one.
	window hop.Window
	// translations has the time until which other probes may date the calls of each translated witness.
	translations map[witness]int64
}

// appendSeen appends the witness of a call that this probe does not count, or not yet.
func (ws *witnesses) appendSeen(dst []api.Flow, c *call) []api.Flow {
	w := witness{src: keyOf(c.opener.Addr()), dst: keyOf(c.callee.Addr()), port: c.callee.Port(), failed: c.failed, undirected: c.direction != directed}
	if c.direction == maybeReply { // Each client has a port of its own.
		w.port = 0
	}
	return ws.append(dst, w, c.time())
}

// appendTranslated says that a call for which there is a record had other ends on some wire, so that a witness
// from there is no further caller. It has the call's outcome, since a failure that only the other probe saw must show.
// The probe there may date the call a little earlier, or sample it a sweep later.
// The witness stands for longer if the next such call will be known only late.
func (ws *witnesses) appendTranslated(dst []api.Flow, c *call, from netip.Addr, to netip.AddrPort, longer time.Duration) []api.Flow {
	w := witness{src: keyOf(from), dst: keyOf(to.Addr()), port: to.Port(), failed: c.failed, translated: true}
	if ws.translations == nil || len(ws.translations) >= maxRemembered {
		ws.translations = map[witness]int64{}
	}
	if !c.opens {
		longer += ws.sweep
	}
	until := c.time().Add(skew + longer)
	dst = ws.append(dst, w, c.time())
	w.adjacent = true
	ws.translations[w] = max(ws.translations[w], until.UnixNano())
	own := hop.Time(c.nanos).Window()
	// In a window that this run has not watched whole, other probes' witnesses may be of calls that it missed.
	if before := (own.Start() - 1).UTC(); c.time().Sub(before) < skew && !before.Before(ws.progress) && !ws.since.After((own - 1).Start().UTC()) {
		dst = ws.append(dst, w, before)
	}
	for next := own + 1; next <= min(ws.window, hop.At(until).Window()); next++ {
		dst = ws.append(dst, w, next.Start().UTC())
	}
	return dst
}

// appendDue repeats the translated witnesses of recent calls once a new window has begun.
func (ws *witnesses) appendDue(dst []api.Flow, now time.Time) []api.Flow {
	if hop.At(now).Window() == ws.window {
		return dst
	}
	ws.window = hop.At(now).Window()
	ws.sent.age(now, time.Minute)
	for w, until := range ws.translations {
		if start := ws.window.Start().UTC(); start.UnixNano() > until {
			delete(ws.translations, w)
		} else if !start.Before(ws.progress) {
			dst = ws.append(dst, w, start)
		}
	}
	return dst
}

func (ws *witnesses) append(dst []api.Flow, w witness, at time.Time) []api.Flow {
	sent := windowWitness{w, hop.At(at).Window()}
	if ws.sent.has(sent) {
		return dst
	}
	ws.sent.add(sent)
	return append(dst, api.Flow{
		Time: at, Src: netip.AddrPortFrom(w.src.addr(), 0), Dst: netip.AddrPortFrom(w.dst.addr(), w.port),
		Kind: api.KindWitness, Failed: w.failed, Undirected: w.undirected, Translated: w.translated,
	})
}
