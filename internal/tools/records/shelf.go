package records

import (
	"bytes"
	"encoding/gob"
	"math"
	"unique"

	"github.com/leasemap/leasemap/wire"
)

// A shelved capture waits in the set's temporary file until those that share its windows are known.
type shelved struct {
	*collector
	at extent
	// first and last are the times of its earliest and latest sockets, or connections in a window.
	first, last int64
}

// The forms in which a capture's parts wait. Gob takes only exported fields.
type (
	shelvedCapture struct {
		Connections []shelvedConnection
		Sockets     []shelvedSocket
		Errors      []shelvedError
	}
	shelvedConnection struct {
		Flow                                                  wire.Flow
		Protocol                                              uint8
		Evidence                                              evidence
		Forward, Backward, Answered, AtService, Served, Plain bool
		OnHost, Abroad                                        [2]bool
		Ends                                                  [2]endKind
		Masks                                                 [2]wire.Addr
		Identities                                            [2]identity
		Reporters                                             []string
		Windows                                               []shelvedActivity
	}
	shelvedActivity struct {
		First, LastSYN, FirstTraffic int64
		Signs                        signs
		Sent                         [2]signs
		Pods                         [2]namedPod
		SeenBy                       uint16
	}
	shelvedSocket struct {
		Flow       wire.Flow
		Protocol   uint8
		Cookie     uint64
		Translated bool
	}
	shelvedError struct {
		Flow   wire.Flow
		Point  uint64
		Placed bool
	}
)

func mapped[From, To any](all []From, convert func(From) To) (converted []To) {
	for _, one := range all {
		converted = append(converted, convert(one))
	}
	return converted
}

// shelve frees the memory of a collector's capture.
func (c *collector) shelve() (s shelved, err error) {
	s.collector = c
	s.first, s.last = c.capture.span()
	data, err := c.capture.marshal()
	if c.capture.connections, c.capture.sockets = nil, nil; err == nil {
		s.at, err = c.set.put(data, math.MaxInt64)
	}
	return s, err
}

// fetch undoes shelve, unless that is done.
func (s *shelved) fetch() error {
	if s.capture.connections != nil {
		return nil
	}
	data, err := s.set.get(s.at)
	if err != nil {
		return err
	}
	return s.capture.unmarshal(data)
}

// marshal returns the capture's connections, socket events and ICMP errors.
func (c *capture) marshal() ([]byte, error) {
	all := shelvedCapture{Connections: make([]shelvedConnection, 0, len(c.connections)), Sockets: mapped(c.sockets, func(e socketEvent) shelvedSocket {
		return shelvedSocket{e.Flow, e.protocol, e.cookie, e.translated}
	})}
	all.Errors = mapped(c.errors, func(e icmpError) shelvedError { return shelvedError{e.Flow, e.point, e.placed} })
	for key, n := range c.connections {
		all.Connections = append(all.Connections, shelvedConnection{
			key.Flow, key.protocol, n.evidence, n.forward, n.backward, n.answered, n.atService, n.served, n.plain, n.onHost, n.abroad, n.ends, n.masks, n.identities,
			mapped(n.reporters, unique.Handle[string].Value),
			mapped(n.windows, func(a activity) shelvedActivity {
				return shelvedActivity{a.first, a.lastSYN, a.firstTraffic, a.signs, a.sent, a.pods, a.seenBy}
			}),
		})
	}
	var data bytes.Buffer
	err := gob.NewEncoder(&data).Encode(all)
	return data.Bytes(), err
}

// unmarshal replaces the capture's connections, socket events and ICMP errors.
func (c *capture) unmarshal(data []byte) error {
	var all shelvedCapture
	err := gob.NewDecoder(bytes.NewReader(data)).Decode(&all)
	c.sockets = mapped(all.Sockets, func(e shelvedSocket) socketEvent {
		return socketEvent{e.Flow, e.Protocol, e.Cookie, e.Translated}
	})
	c.errors = mapped(all.Errors, func(e shelvedError) icmpError { return icmpError{e.Flow, e.Point, e.Placed} })
	c.connections = make(map[connectionKey]*connection, len(all.Connections))
	for _, n := range all.Connections {
		// With no names here, a field that a connection gains can't be forgotten.
		c.connections[connectionKey{n.Flow, n.Protocol}] = &connection{
			n.Evidence, n.Forward, n.Backward, n.Answered, n.AtService, n.Served, n.OnHost, n.Abroad, n.Ends, mapped(n.Reporters, unique.Make[string]), n.Masks, n.Plain,
			mapped(n.Windows, func(a shelvedActivity) activity {
				return activity{a.First, a.LastSYN, a.FirstTraffic, a.Signs, a.Sent, a.Pods, a.SeenBy}
			}), false, n.Identities, false, false, standing{},
		}
	}
	return err
}
