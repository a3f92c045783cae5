package records

import (
	"cmp"
	"context"
	"fmt"
	"hash/maphash"
	"slices"

	"github.com/leasemap/leasemap/wire"
)

// Only a source port ties a row to another row of its call. This file finds the rows without one that
// may need such a tie. Nothing can show whether they do, so no row is changed, and an import asks for the user's word.

// crowds finds two observers of what may be one call, of which at least one gives no source port. It is by a
// hash of two addresses and the callee's port, plus the minute.
type crowds map[uint64]crowd

// A crowd has the observer of some rows, and that of those with no port. Zero is nobody.
type crowd struct{ all, portless uint64 }

// severalObservers takes the place of one in a crowd.
const severalObservers = 1

func (s *Set) addToCrowds(file *File, scope wire.Scope, reports []report) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for i := 0; i < len(reports) && s.Untied == ""; i++ {
		if r := &reports[i]; s.crowds.add(scope, r) {
			s.Untied = fmt.Sprintf("%s: several observers report calls from %v to %v, and no source port shows whether they are the same", file.Name, r.Src.Netip(), r.API().Dst)
		}
	}
}

// add reports whether another observer's row may be of the same call.
func (c crowds) add(scope wire.Scope, r *report) bool {
	key := maphash.Comparable(reporterSeed, sighting{Scope: scope, Flow: wire.Flow{Src: r.Src, Dst: r.Dst, DstPort: r.DstPort}}) + uint64(r.Time/ObserverSkew)
	own, seen := c[key]
	for _, near := range [...]crowd{c[key-1], own, c[key+1]} {
		other := near.portless
		if r.SrcPort == 0 {
			other = near.all
		}
		if other != 0 && other != r.observer {
			return true
		}
	}
	if own.all = cmp.Or(own.all, r.observer); own.all != r.observer {
		own.all = severalObservers
	}
	if r.SrcPort == 0 {
		own.portless = r.observer
	}
	if seen || len(c) < maxCompared {
		c[key] = own
	}
	return false
}

// serverPorts are those from which nothing calls, so that no reply goes to one.
var serverPorts = []uint16{22, 25, 80, 443, 8080, 8443}

// firstEphemeral is the lowest port that Linux gives a caller.
const firstEphemeral = 32768

// addrPairs has the senders and receivers of the rows with no source port. Each has the highest port to which a reply may have gone, or else any.
type addrPairs map[addrPair]uint16

// addWays looks for rows with no source port that may be replies: those in both directions between two addresses,
// and those to two of one address's ephemeral ports. An address that calls itself has the first if its rows go to two ports.
func (s *Set) addWays(file *File, flows []wire.Flow) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for i := 0; i < len(flows) && s.Untied == ""; i++ {
		f := &flows[i]
		if f.SrcPort != 0 || !f.Counts() {
			continue
		}
		mayReply := !slices.Contains(serverPorts, f.DstPort)
		if back, both := s.ways[addrPair{f.Dst, f.Src}]; both && (mayReply || !slices.Contains(serverPorts, back)) && (f.Src != f.Dst || back != f.DstPort) {
			s.noteReplies(file, f, "both ways between %v and %v")
		}
		port, seen := s.ways[addrPair{f.Src, f.Dst}]
		if port != f.DstPort && min(port, f.DstPort) >= firstEphemeral {
			s.noteReplies(file, f, "from %v to several ephemeral ports of %v")
		}
		if seen && mayReply && (f.DstPort > port || slices.Contains(serverPorts, port)) || !seen && len(s.ways) < maxCompared {
			s.ways[addrPair{f.Src, f.Dst}] = f.DstPort
		}
		if len(s.portless) < maxCompared {
			s.portless[endHash(f.Dst, f.DstPort)-endHash(f.Src, 0)] = true
		}
	}
}

// findReplies looks for a row with a source port whose way back is a row with none.
func (s *Set) findReplies(ctx context.Context) (err error) {
	for _, file := range s.Files {
		if len(s.portless) > 0 && s.Untied == "" && err == nil {
			err = s.EachFlow(ctx, file, func(f *wire.Flow, _ wire.Scope) {
				if f.SrcPort != 0 && f.Counts() && s.portless[endHash(f.Src, f.SrcPort)-endHash(f.Dst, 0)] {
					s.noteReplies(file, f, "both ways between %v and %v")
				}
			})
		}
	}
	return err
}

func (s *Set) noteReplies(file *File, f *wire.Flow, how string) {
	if s.Untied == "" {
		s.Untied = fmt.Sprintf("%s: rows go %s, and no source port shows whether some are replies", file.Name, fmt.Sprintf(how, f.Src.Netip(), f.Dst.Netip()))
	}
}
