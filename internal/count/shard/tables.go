package shard

import (
	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/internal/base/packed"
	"github.com/leasemap/leasemap/internal/count/collapse"
)

// The columns of a list of edges. Each measure then has five: its sum, how far its last window
// is before the newest of the list, how far its first is before that, its windows, and its recent part.
const (
	pairColumn = iota // The rise.
	flagsColumn
	viaColumn    // 0 for none, or a place in the list's texts, from 1.
	targetColumn // Likewise.
	provisionalColumn
	openColumn
	parkedColumn
	totalColumns
	measureColumns = 5
	listColumns    = totalColumns + measureColumns*hop.Measures
)

const (
	flagUnresolved = 1 << iota
	flagRelay
	flagConfirmed
	flagLastKnown
)

// appendList appends sorted rows, each in the form of an edge: their newest window, their
// vias and targets, and a table.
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
	texts := map[string]uint64{}
	for i := range rows {
		e := asEdge(&rows[i])
		newest = max(newest, e.Last)
		for _, text := range [...]string{string(e.Via), string(e.Target)} {
			if text != "" && texts[text] == 0 {
				texts[text], names = uint64(len(texts)+1), packed.AppendString(names, text)
			}
		}
	}
	dst = append(packed.Append(dst, uint64(newest), uint64(len(texts))), names...)
	return packed.AppendTable(dst, rows, listColumns, func(rows []Row, columns []packed.Column) {
		for i := range rows {
			e := asEdge(&rows[i])
			columns[pairColumn][i], last = uint64(e.Pair-last), e.Pair
			columns[flagsColumn][i] = packed.Bit(e.Unresolved)*flagUnresolved | packed.Bit(e.Relay)*flagRelay | packed.Bit(e.Confirmed)*flagConfirmed |
				packed.Bit(e.LastKnown)*flagLastKnown
			columns[viaColumn][i], columns[targetColumn][i] = 0, 0
			if e.Via != "" || e.Target != "" {
				columns[viaColumn][i], columns[targetColumn][i] = texts[string(e.Via)], texts[string(e.Target)]
			}
			columns[provisionalColumn][i], columns[openColumn][i] = uint64(e.Provisional), uint64(e.Open)
			columns[parkedColumn][i] = uint64(e.Parked)
			for m := range hop.Measures {
				sum, of := uint64(*e.Measure(m)), columns[totalColumns+measureColumns*m:]
				first, last := e.Seen(m)
				of[0][i], of[1][i], of[2][i] = sum, uint64(newest-*last)*min(sum, 1), uint64(*last-*first)
				of[3][i], of[4][i] = uint64(e.Windows[m]), uint64(*e.Recent.Measure(m))
			}
		}
	})
}

func readList[Row any](r *packed.Reader, fromEdge func(Edge) Row) []Row {
	if r.Uint() == 0 {
		return nil
	}
	newest, texts := hop.Window(r.Uint()), make([]string, 1+r.Count(1))
	for i := range texts[1:] {
		texts[1+i] = r.Text()
	}
	var pair Pair
	return packed.ReadTable(r, nil, listColumns, func(rows []Row, columns []packed.Column) {
		for i := range rows {
			pair += Pair(columns[pairColumn][i])
			flags, via, target := columns[flagsColumn][i], columns[viaColumn][i], columns[targetColumn][i]
			if max(via, target) >= uint64(len(texts)) {
				r.Fail()
				return
			}
			e := Edge{Pair: pair, Unresolved: flags&flagUnresolved != 0, Relay: flags&flagRelay != 0, Confirmed: flags&flagConfirmed != 0}
			e.Via, e.Target = collapse.Via(texts[via]), collapse.Target(texts[target])
			e.Provisional, e.Open = int64(columns[provisionalColumn][i]), int64(columns[openColumn][i])
			e.Parked, e.LastKnown = int64(columns[parkedColumn][i]), flags&flagLastKnown != 0
			for m := range hop.Measures {
				if of := columns[totalColumns+measureColumns*m:]; of[0][i] != 0 {
					first, last := e.Seen(m)
					*e.Measure(m), *last = int64(of[0][i]), newest-hop.Window(of[1][i])
					if *first = *last - hop.Window(of[2][i]); *last < 0 {
						r.Fail()
					}
					e.Windows[m], *e.Recent.Measure(m) = hop.WindowSet(of[3][i]), int64(of[4][i])
				}
			}
			rows[i] = fromEdge(e)
		}
	})
}

// The columns of a list of links.
const (
	calleeColumn = iota // The rise.
	callerColumn
	marksColumn
	linkOpenColumn
	firstFailedColumn // How far it is before the newest of the list.
	countColumns
	recentColumns = countColumns + hop.Measures
	windowColumns = recentColumns + hop.Measures
	linkColumns   = windowColumns + hop.Measures
)

func appendLinks(dst []byte, links []Link) []byte {
	var (
		newest uint32
		callee hop.ServiceID
	)
	for i := range links {
		newest = max(newest, links[i].firstFailed)
	}
	return packed.AppendTable(packed.Append(dst, uint64(newest)), links, linkColumns, func(links []Link, columns []packed.Column) {
		for i := range links {
			l := &links[i]
			columns[calleeColumn][i], callee = uint64(l.Callee-callee), l.Callee
			columns[callerColumn][i], columns[marksColumn][i], columns[linkOpenColumn][i] = uint64(l.Caller), uint64(l.Marks), uint64(l.Open)
			columns[firstFailedColumn][i] = uint64(newest-l.firstFailed) * min(uint64(l.Failed), 1)
			(*hop.CountColumns)(columns[countColumns:]).Put(i, l.Count)
			(*hop.CountColumns)(columns[recentColumns:]).Put(i, l.Recent)
			columns[windowColumns][i], columns[windowColumns+1][i] = uint64(l.windows[0]), uint64(l.windows[1])
		}
	})
}

func readLinks(r *packed.Reader) []Link {
	newest, callee := uint32(r.Uint()), uint64(0)
	return packed.ReadTable(r, nil, linkColumns, func(links []Link, columns []packed.Column) {
		for i := range links {
			callee += columns[calleeColumn][i]
			if max(callee, columns[callerColumn][i]) >= hop.MaxServices {
				r.Fail()
			}
			count := (*hop.CountColumns)(columns[countColumns:]).At(i)
			links[i] = Link{
				Callee: hop.ServiceID(callee), Caller: hop.ServiceID(columns[callerColumn][i]), Count: count,
				Open: int64(columns[linkOpenColumn][i]), Marks: Marks(columns[marksColumn][i]),
				Recent:      (*hop.CountColumns)(columns[recentColumns:]).At(i),
				windows:     [...]hop.WindowSet{hop.WindowSet(columns[windowColumns][i]), hop.WindowSet(columns[windowColumns+1][i])},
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
