package records

import (
	"bytes"
	"cmp"
	"context"
	"encoding/gob"
	"math"
	"slices"

	"github.com/leasemap/leasemap/wire"
)

// A cluster knows an import by the flows that its release made of the rows. So a change to
// what a row becomes needs a Release here, or logs that were imported are not known again.

// A Release is a way of reading a flow log.
type Release int

const (
	// ThisRelease is the present way.
	ThisRelease Release = iota
	// Release060 went by Zeek's conn_state, though its history showed no handshake.
	Release060
	// Release050 also took rows of ICMP for calls, and Zeek's OTH for directed. It had no witness of a denial at its flow's instant.
	Release050
	// Release041 also took each observer's row for a call.
	Release041
)

// Releases has the earlier ones, the latest first.
var Releases = []Release{Release060, Release050, Release041}

// A formerRow is one that some release read otherwise, as that did. Gob takes only exported fields.
type formerRow struct {
	Flow wire.Flow
	// Observer is 0 unless the row is a report.
	Observer uint64
	Row      int
	// Until is the last release that read it so.
	Until Release
}

// shelveFormer stages a block's rows, whose numbers begin at base.
func (c *collector) shelveFormer(scope wire.Scope, rows []formerRow, base int) {
	at := new(extent)
	c.file.lacksOpeners = c.file.lacksOpeners || slices.ContainsFunc(rows, func(r formerRow) bool { return r.Until == Release060 })
	c.file.former[scope] = append(c.file.former[scope], at)
	c.staging.Go(func() (err error) {
		for i := range rows {
			rows[i].Row += base
		}
		var data bytes.Buffer
		if err = gob.NewEncoder(&data).Encode(rows); err == nil {
			*at, err = c.set.put(data.Bytes(), math.MaxInt64)
		}
		return err
	})
}

func (s *Set) formerRows(f *File, scope wire.Scope) (all []formerRow, err error) {
	for _, at := range f.former[scope] {
		var rows []formerRow
		data, err := s.get(*at)
		if err = cmp.Or(err, gob.NewDecoder(bytes.NewReader(data)).Decode(&rows)); err != nil {
			return nil, err
		}
		all = append(all, rows...)
	}
	return all, nil
}

// AsReadBy returns the flows of one scope that a release made of a file's rows before end, or nil if there can be nothing new in them.
func (s *Set) AsReadBy(ctx context.Context, release Release, f *File, scope wire.Scope, end int) (*File, error) {
	if release == Release060 && !f.lacksOpeners {
		return nil, nil
	}
	rows, err := s.formerRows(f, scope)
	if rows = slices.DeleteFunc(rows, func(r formerRow) bool { return r.Until > release || r.Row >= end }); len(rows) == 0 {
		return nil, err
	}
	c, next := newCollector(s, f.Name), 0
	var reports []report
	addBefore := func(row int) {
		for ; next < len(rows) && rows[next].Row < row; next++ {
			if r := rows[next]; r.Observer != 0 && release != Release041 {
				reports = append(reports, report{Flow: r.Flow, observer: r.Observer, Position: Position{Row: r.Row}})
			} else {
				c.addAt(c.stream(scope), &r.Flow, Position{Row: r.Row})
			}
		}
	}
	err = s.EachRow(ctx, f, func(flow *wire.Flow, of wire.Scope, at Position) {
		if _, differs := slices.BinarySearchFunc(rows, at.Row, func(r formerRow, row int) int { return cmp.Compare(r.Row, row) }); of == scope && !differs && at.Row < end {
			addBefore(at.Row)
			c.addAt(c.stream(scope), flow, at)
		}
	})
	addBefore(math.MaxInt)
	c.addFolded(scope, reports, release < Release050)
	return c.file, cmp.Or(err, c.seal())
}
