package api

import (
	"errors"
	"fmt"
	"net/netip"
	"time"
)

const (
	// AnnouncePath takes a AnnounceRequest.
	AnnouncePath = "/v1/announcements"
	// MaxAnnouncements is the most announcements of one probe, and the most in one answer.
	MaxAnnouncements = 10_000
	// AnnouncementLife is how long the announcements of a probe that is not heard from still stand.
	// It may only be cut off, with its flows waiting in its spool.
	AnnouncementLife = 5 * time.Minute
)

// An Announcement is what one probe tells the others, so that each call is reported once: that
// it reports the calls which come from Range. An announcement that has a Forward says instead
// where its machine sends the calls to one port of the address Range.
type Announcement struct {
	// Source names the probe. The cluster fills it in.
	Source  string       `json:"source,omitempty"`
	Network string       `json:"network,omitempty"`
	Range   netip.Prefix `json:"range"`
	// Own is true for an address of the machine itself, and false for its guests'.
	Own     bool        `json:"own,omitempty"`
	Forward PortForward `json:"forward,omitzero"`
	// The announcement is about the times in [Since, Until). A zero Until is no end.
	Since time.Time `json:"since"`
	Until time.Time `json:"until,omitzero"`
}

// A PortForward is a port that a machine passes on by NAT.
type PortForward struct {
	// Protocol is the IP protocol's number.
	Protocol uint8          `json:"protocol"`
	Port     uint16         `json:"port"`
	Backend  netip.AddrPort `json:"backend"`
	// Network is that of Backend.
	Network string `json:"network,omitempty"`
}

// Key returns what identifies the announcement, in a form that == compares: all but its end.
func (c Announcement) Key() Announcement {
	c.Since, c.Until = c.Since.Round(0).UTC(), time.Time{}
	return c
}

// Holds reports whether the announcement is about time t.
func (c Announcement) Holds(t time.Time) bool {
	return !t.Before(c.Since) && (c.Until.IsZero() || t.Before(c.Until))
}

// An AnnounceRequest states a probe's announcements, and asks what is new among all probes'.
// A probe sends one each second. The cluster keeps announcements only in memory, and asks
// for them again when it has lost them.
type AnnounceRequest struct {
	Source string `json:"source"`
	// Network is the probe's. It hears of no announcement in another, but for the shared one.
	Network string `json:"network,omitempty"`
	// Version, unless zero, says that Announcements are all of the probe's announcements. Any that
	// it made before, and now leaves out, ends.
	Version       uint64         `json:"version,omitempty"`
	Announcements []Announcement `json:"announcements,omitempty"`
	// Cursor is that of the last answer.
	Cursor AnnounceCursor `json:"cursor,omitzero"`
}

// An AnnounceCursor says how many of the changes to announcements a probe has heard.
type AnnounceCursor struct {
	Epoch    uint64 `json:"epoch"`
	Position uint64 `json:"position"`
}

// An AnnounceResponse lists the other probes' announcements that changed after a cursor.
type AnnounceResponse struct {
	// Version is that of the probe's own announcements, as the cluster has them.
	Version       uint64         `json:"version"`
	Announcements []Announcement `json:"announcements"`
	Cursor        AnnounceCursor `json:"cursor"`
	// Restarted says that the request's cursor was of no use, so the list starts over.
	Restarted bool `json:"restarted,omitempty"`
	// More says that the list was cut short.
	More bool `json:"more,omitempty"`
	// Gathering says that the cluster may not have heard from every probe yet.
	Gathering bool `json:"gathering,omitempty"`
}

// Check returns why the request can't be taken.
func (r AnnounceRequest) Check() *Error {
	if err := CheckName("source", r.Source); err != nil {
		return Errorf(CodeInvalid, "%v", err)
	}
	if len(r.Announcements) > MaxAnnouncements {
		return Errorf(CodeTooLarge, "the request has %d announcements; the limit is %d", len(r.Announcements), MaxAnnouncements)
	}
	for i, c := range r.Announcements {
		if err := c.check(); err != nil {
			return Errorf(CodeInvalid, "announcements[%d]: %v", i, err)
		}
	}
	return nil
}

func (c Announcement) check() error {
	for _, network := range []string{c.Network, c.Forward.Network} {
		if err := CheckName("network", network); err != nil && network != "" {
			return err
		}
	}
	forwards := c.Forward != PortForward{}
	switch {
	case c.Since.IsZero():
		return errors.New("since is missing")
	case forwards && !c.Forward.Backend.IsValid():
		return errors.New("a forward needs a backend")
	case (forwards || c.Own) && !c.Range.IsSingleIP():
		return fmt.Errorf("range %s must be one address", c.Range)
	}
	return checkPrefix("range", c.Range)
}
