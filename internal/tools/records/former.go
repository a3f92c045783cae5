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

// A Release is an earlier way of reading a flow log.
type Release int

const (
	// Release050 took rows of ICMP for calls, and Zeek's OTH for directed. It had no witness of a denial at its flow's instant.
	Release050 Release = iota
	// Release041 also took each observer's row for a call.
	Release041
)

// Releases has the latest first.
var Releases = []Release{Release050, Release041}

// A formerRow is one that some release read otherwise, as that did. Gob takes only exported fields.
type formerRow struct {
	Flow wire.Flow
	// Observer is 0 unless the row is a report.
	Observer uint64
	Row      int
}

// shelveFormer stages a block's rows, whose numbers begin at base.
func (c *collector) shelveFormer(scope wire.Scope, rows []formerRow, base int) {
	at := new(extent)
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

// AsReadBy returns the flows of one scope that a release made of a file, or nil if all releases read it alike.
func (s *Set) AsReadBy(ctx context.Context, release Release, f *File, scope wire.Scope) (*File, error) {
	rows, err := s.formerRows(f, scope)
	if len(rows) == 0 {
		return nil, err
	}
	c, next := newCollector(s, f.Name), 0
	var reports []report
	addBefore := func(end int) {
		for ; next < len(rows) && rows[next].Row < end; next++ {
			if r := rows[next]; r.Observer != 0 && release == Release050 {
				reports = append(reports, report{Flow: r.Flow, observer: r.Observer, Position: Position{Row: r.Row}})
			} else {
				c.addAt(c.stream(scope), &r.Flow, Position{Row: r.Row})
			}
		}
	}
	err = s.EachRow(ctx, f, func(flow *wire.Flow, of wire.Scope, at Position) {
		if _, differs := slices.BinarySearchFunc(rows, at.Row, func(r formerRow, row int) int { return cmp.Compare(r.Row, row) }); of == scope && !differs {
			addBefore(at.Row)
			c.addAt(c.stream(scope), flow, at)
		}
	})
	addBefore(math.MaxInt)
	c.addFolded(scope, reports, false)
	return c.file, cmp.Or(err, c.seal())
}
