package shard

import (
	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/internal/base/packed"
	"github.com/leasemap/leasemap/internal/count/collapse"
)

// The columns of a list of edges. Each measure then has three: its sum, how far its last
// window is before the newest of the list, and how far its first is before that.
const (
	pairColumn = iota // The rise.
	flagsColumn
	viaColumn // 0 for none, or a place in the list's vias, from 1.
	provisionalColumn
	openColumn
	totalColumns
	listColumns = totalColumns + 3*hop.Measures
)

const (
	flagUnresolved = 1 << iota
	flagRelay
	flagConfirmed
)

// appendList appends sorted rows, each in the form of an edge: their newest window, their
// vias, and a table.
func appendList[Row any](dst []byte, rows []Row, asEdge func(*Row) Edge) []byte {
	dst = packed.Append(dst, packed.Bit(len(rows) > 0))
	if len(rows) == 0 {
		return dst
	}
	var (
		newest hop.Window
		names  []byte
		last   Pair
	)
	vias := map[collapse.Via]uint64{}
	for i := range rows {
		e := asEdge(&rows[i])
		newest = max(newest, e.Last)
		if e.Via != "" && vias[e.Via] == 0 {
			vias[e.Via], names = uint64(len(vias)+1), packed.AppendString(names, string(e.Via))
		}
	}
	dst = append(packed.Append(dst, uint64(newest), uint64(len(vias))), names...)
	return packed.AppendTable(dst, rows, listColumns, func(rows []Row, columns []packed.Column) {
		for i := range rows {
			e := asEdge(&rows[i])
			columns[pairColumn][i], last = uint64(e.Pair-last), e.Pair
			columns[flagsColumn][i] = packed.Bit(e.Unresolved)*flagUnresolved | packed.Bit(e.Relay)*flagRelay | packed.Bit(e.Confirmed)*flagConfirmed
			columns[viaColumn][i] = 0
			if e.Via != "" {
				columns[viaColumn][i] = vias[e.Via]
			}
			columns[provisionalColumn][i], columns[openColumn][i] = uint64(e.Provisional), uint64(e.Open)
			for m := range hop.Measures {
				sum, of := uint64(*e.Measure(m)), columns[totalColumns+3*m:]
				first, last := e.Seen(m)
				of[0][i], of[1][i], of[2][i] = sum, uint64(newest-*last)*min(sum, 1), uint64(*last-*first)
			}
		}
	})
}

func readList[Row any](r *packed.Reader, fromEdge func(Edge) Row) []Row {
	if r.Uint() == 0 {
		return nil
	}
	newest, vias := hop.Window(r.Uint()), make([]collapse.Via, 1+r.Count(1))
	for i := range vias[1:] {
		vias[1+i] = collapse.Via(r.Text())
	}
	var pair Pair
	return packed.ReadTable(r, nil, listColumns, func(rows []Row, columns []packed.Column) {
		for i := range rows {
			pair += Pair(columns[pairColumn][i])
			flags, via := columns[flagsColumn][i], columns[viaColumn][i]
			if via >= uint64(len(vias)) {
				r.Fail()
				return
			}
			e := Edge{Pair: pair, Via: vias[via], Unresolved: flags&flagUnresolved != 0, Relay: flags&flagRelay != 0, Confirmed: flags&flagConfirmed != 0}
			e.Provisional, e.Open = int64(columns[provisionalColumn][i]), int64(columns[openColumn][i])
			for m := range hop.Measures {
				if of := columns[totalColumns+3*m:]; of[0][i] != 0 {
					first, last := e.Seen(m)
					*e.Measure(m), *last = int64(of[0][i]), newest-hop.Window(of[1][i])
					*first = *last - hop.Window(of[2][i])
				}
			}
			rows[i] = fromEdge(e)
		}
	})
}

// The columns of a list of links. One for each measure follows.
const (
	calleeColumn = iota // The rise.
	callerColumn
	marksColumn
	linkOpenColumn
	firstFailedColumn // How far it is before the newest of the list.
	countColumns
)

func appendLinks(dst []byte, links []Link) []byte {
	var (
		newest uint32
		callee hop.ServiceID
	)
	for i := range links {
		newest = max(newest, links[i].firstFailed)
	}
	return packed.AppendTable(packed.Append(dst, uint64(newest)), links, countColumns+hop.Measures, func(links []Link, columns []packed.Column) {
		for i := range links {
			l := &links[i]
			columns[calleeColumn][i], callee = uint64(l.Callee-callee), l.Callee
			columns[callerColumn][i], columns[marksColumn][i], columns[linkOpenColumn][i] = uint64(l.Caller), uint64(l.Marks), uint64(l.Open)
			columns[firstFailedColumn][i] = uint64(newest-l.firstFailed) * min(uint64(l.Failed), 1)
			(*hop.CountColumns)(columns[countColumns:]).Put(i, l.Count)
		}
	})
}

func readLinks(r *packed.Reader) []Link {
	newest, callee := uint32(r.Uint()), uint64(0)
	return packed.ReadTable(r, nil, countColumns+hop.Measures, func(links []Link, columns []packed.Column) {
		for i := range links {
			callee += columns[calleeColumn][i]
			if max(callee, columns[callerColumn][i]) >= hop.MaxServices {
				r.Fail()
			}
			count := (*hop.CountColumns)(columns[countColumns:]).At(i)
			links[i] = Link{
				Callee: hop.ServiceID(callee), Caller: hop.ServiceID(columns[callerColumn][i]), Count: count,
				Open: int64(columns[linkOpenColumn][i]), Marks: Marks(columns[marksColumn][i]),
				firstFailed: (newest - uint32(columns[firstFailedColumn][i])) * uint32(min(uint64(count.Failed), 1)),
			}
		}
	})
}

func appendPoints(dst []byte, points []hop.Count) []byte {
	return packed.AppendTable(dst, points, hop.Measures, func(points []hop.Count, columns []packed.Column) {
		for i := range points {
			(*hop.CountColumns)(columns).Put(i, points[i])
		}
	})
}

func readPoints(r *packed.Reader) []hop.Count {
	return packed.ReadTable(r, nil, hop.Measures, func(points []hop.Count, columns []packed.Column) {
		for i := range points {
			points[i] = (*hop.CountColumns)(columns).At(i)
		}
	})
}
