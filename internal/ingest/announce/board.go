// Package announce passes each probe's announcements on to the others, so that a call which
// crosses machines is reported by one of them.
//
// Nothing here is stored. The probes keep their own announcements and repeat them on demand,
// and each keeps what it has heard of the others while the board is away.
package announce

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/leasemap/leasemap/api"
)

const (
	// gatherFor is how long a board needs to hear from every probe. They ask each second.
	gatherFor = 3 * time.Second
	// keepEnded is how long an ended announcement is listed. A probe that has not asked for
	// that long starts over.
	keepEnded = 2 * time.Minute
	// maxListed bounds the board, at about 500 MB. It is three announcements for each of
	// 350,000 containers. Beyond it, new announcements are refused.
	maxListed = 1 << 20
)

// A Board lists the announcements of all probes, in the order of their last change.
// It is not safe for concurrent use.
type Board struct {
	epoch    uint64
	position uint64
	// changes ascends by position. An announcement that changes again is added again.
	changes []*change
	probes  map[string]*probe
	// Probes have been heard without a break from gatheringSince to lastHeard.
	gatheringSince, lastHeard time.Time
}

type change struct {
	api.Announcement
	position   uint64
	at         time.Time
	superseded bool
}

type probe struct {
	version       uint64
	heard         time.Time
	announcements map[api.Announcement]*change // By key.
	machine       machine
}

// NewBoard returns an empty board. The epoch must differ from every earlier board's.
func NewBoard(epoch uint64) *Board { return &Board{epoch: epoch, probes: map[string]*probe{}} }

// Exchange takes a request that has passed its Check.
func (b *Board) Exchange(r api.AnnounceRequest, now time.Time) (api.AnnounceResponse, *api.Error) {
	if len(r.Announcements) > 0 && len(b.changes)+len(r.Announcements) > maxListed {
		return api.AnnounceResponse{}, api.Errorf(api.CodeOverloaded, "the cluster holds its limit of %d announcements", maxListed)
	}
	if now.Sub(b.lastHeard) > gatherFor {
		b.gatheringSince = now
	}
	p := b.probes[r.Source]
	if p == nil {
		p = &probe{announcements: map[api.Announcement]*change{}, machine: machine{}}
		b.probes[r.Source] = p
	}
	if now.Sub(p.heard) > keepEnded {
		r.Cursor = api.AnnounceCursor{} // It may have missed the end of an announcement.
	}
	b.lastHeard, p.heard = now, now
	if r.Version != 0 && r.Version != p.version {
		b.replace(r.Source, r.Announcements, now)
		p.version = r.Version
	}
	answer := b.after(r)
	answer.Version, answer.Gathering = p.version, now.Sub(b.gatheringSince) < gatherFor
	return answer, nil
}

// replace makes announcements the only ones of a probe that have not ended.
func (b *Board) replace(source string, announcements []api.Announcement, now time.Time) {
	p := b.probes[source]
	stated := make(map[api.Announcement]bool, len(announcements))
	for _, c := range announcements {
		c.Source = source
		stated[c.Key()] = true
		b.put(p, c, now)
	}
	for key, old := range p.announcements {
		if !stated[key] && old.Until.IsZero() {
			key.Until = now
			b.put(p, key, now)
		}
	}
}

func (b *Board) put(p *probe, c api.Announcement, now time.Time) {
	if old := p.announcements[c.Key()]; old != nil {
		if old.Until.Equal(c.Until) {
			return
		}
		old.superseded = true
	}
	b.position++
	latest := &change{Announcement: c, position: b.position, at: now}
	p.announcements[c.Key()] = latest
	b.changes = append(b.changes, latest)
}

// after lists the changes that the asker has yet to hear.
func (b *Board) after(r api.AnnounceRequest) api.AnnounceResponse {
	answer := api.AnnounceResponse{Announcements: []api.Announcement{}, Cursor: api.AnnounceCursor{Epoch: b.epoch, Position: b.position}}
	from := r.Cursor.Position
	if r.Cursor.Epoch != b.epoch {
		answer.Restarted, from = true, 0
	}
	first, _ := slices.BinarySearchFunc(b.changes, from+1, func(c *change, position uint64) int { return cmp.Compare(c.position, position) })
	for _, c := range b.changes[first:] {
		if len(answer.Announcements) == api.MaxAnnouncements {
			answer.More, answer.Cursor.Position = true, c.position-1
			break
		}
		if !c.superseded && c.Source != r.Source && (c.Network == "" || c.Network == r.Network) {
			answer.Announcements = append(answer.Announcements, c.Announcement)
		}
	}
	return answer
}

// Expire ends the announcements of probes that are long unheard, and forgets old ones.
func (b *Board) Expire(now time.Time) {
	for source, p := range b.probes {
		if now.Sub(p.heard) > api.AnnouncementLife {
			b.withdraw(source, now)
		}
		maps.DeleteFunc(p.announcements, func(_ api.Announcement, c *change) bool { return c.stale(now) })
		if len(p.announcements) == 0 && now.Sub(p.heard) > api.AnnouncementLife {
			delete(b.probes, source)
		}
	}
	b.changes = slices.DeleteFunc(b.changes, func(c *change) bool { return c.superseded || c.stale(now) })
}

// withdraw ends a probe's announcements. If it comes back, it is asked for them again.
func (b *Board) withdraw(source string, now time.Time) {
	b.replace(source, nil, now)
	b.probes[source].version = 0
}

func (c *change) stale(now time.Time) bool { return !c.Until.IsZero() && now.Sub(c.at) > keepEnded }
