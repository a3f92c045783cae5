package history

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/internal/cluster/platform"
	"github.com/leasemap/leasemap/internal/cluster/platform/sim"
	"github.com/leasemap/leasemap/internal/count/collapse"
)

const gatewayID hop.ServiceID = 1

var (
	day     = hop.At(sim.Start).Window()
	gateway = hop.NewParty(gatewayID, hop.Gateway)
	proxied = collapse.NewEvidence([]hop.Key{hop.NewKey(hop.NewParty(2, hop.Proxy), gateway, 443)})
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

// randomWindow returns up to n rows among so many services. A port's backend differs
// from window to window.
func randomWindow(random *rand.Rand, w hop.Window, n, services int) collapse.Table {
	var sum collapse.Sum
	for range n {
		callee, caller := hop.ServiceID(random.IntN(services)), hop.ServiceID(random.IntN(services))
		path := collapse.Unfollowed(hop.NewKey(0, hop.NewParty(callee, hop.Plain), 0))
		if random.IntN(3) == 0 {
			path = collapse.Path{Via: collapse.NewVia(gatewayID), Callee: callee, Entry: gateway, Port: uint16(random.IntN(3))}
		}
		flows := 1 + random.Int64N(1<<random.IntN(40))
		failed := []int64{0, 0, 1, random.Int64N(flows), flows}[random.IntN(5)]
		sum.Add(sum.Intern(path), hop.NewParty(caller, hop.Plain), new(hop.Count{Flows: flows, Failed: failed}.In(w)))
	}
	return sum.Table
}

type rowName struct {
	path   collapse.Path
	caller hop.Party
}

func byName(t collapse.Table, filter collapse.Filter) map[rowName]collapse.Row {
	rows := map[rowName]collapse.Row{}
	for _, r := range t.Rows {
		name := rowName{t.Paths[r.Path], r.Caller}
		r.Windows = [hop.Measures]hop.WindowSet{} // They are for short ranges, which the shards' tests ask about.
		if r.Path = 0; filter.MatchesPath(name.path) && (filter.Caller == collapse.Any || filter.Caller == r.Caller.Service()) {
			rows[name] = r
		}
	}
	return rows
}

func addWindow(b *Builder, w hop.Window, rows collapse.Table) {
	b.Sum.AddTable(rows)
	b.EndWindow(w, proxied)
}

// seal writes a minute's file and the roll-ups that it completes.
func seal(store *Store, c *Catalog, b *Builder) *Catalog {
	return rollUp(store, c.With(must(store.Write(b))))
}

func rollUp(store *Store, c *Catalog) *Catalog {
	for span, ok := c.NextRollUp(); ok; span, ok = c.NextRollUp() {
		c = c.With(must(store.RollUp(c, span, 1<<30)))
	}
	return c
}

func TestAnyRangeSumsToItsWindowsExactly(t *testing.T) {
	const services = 30
	for seed := range uint64(4) {
		random := rand.New(rand.NewPCG(seed, 0))
		store, catalog, windows := NewStore(sim.NewDisk(), "history"), &Catalog{}, map[hop.Window]collapse.Table{}
		for minute := day; minute < day+3*Day; minute += Minute * (1 + hop.Window(random.IntN(1<<random.IntN(10)))) {
			b := NewBuilder(Span{Start: minute, Length: Minute}, 0)
			for w := minute + hop.Window(random.IntN(6)); w < minute+Minute; w++ {
				windows[w] = randomWindow(random, w, random.IntN(200), services)
				addWindow(b, w, windows[w])
			}
			catalog = seal(store, catalog, b)
		}
		ends := append(slices.Sorted(maps.Keys(windows)), 0, day+4*Day)
		for i := range 60 {
			a, b := ends[random.IntN(len(ends))], ends[random.IntN(len(ends))]
			from, to := min(a, b), max(a, b)
			s := hop.ServiceID(random.IntN(services))
			filter := []collapse.Filter{
				collapse.Everything,
				{Caller: collapse.Any, Callee: s},
				{Caller: collapse.Any, Callee: gatewayID, Through: true},
				{Caller: s, Callee: collapse.Any},
				{Caller: s, Callee: gatewayID, Through: true},
			}[i%5]
			var got, want collapse.Sum
			for w, table := range windows {
				if from <= w && w < to {
					want.AddTable(table)
				}
			}
			var totals Totals
			for _, r := range want.Rows {
				totals.Count(want.Paths[r.Path].Hop(r.Caller), r.Flows)
			}
			if must(store.Sum(&got, catalog, filter, from, to)) != totals ||
				!maps.Equal(byName(got.Table, collapse.Everything), byName(want.Table, filter)) {
				t.Fatalf("seed %d: %+v over [%d, %d) differs from the sum of its windows", seed, filter, from, to)
			}
		}
	}
}

func TestLongRangeReadsFewFiles(t *testing.T) {
	c := &Catalog{}
	for minute := day; minute < day+3*Day; minute += Minute {
		c = c.With(File{Span: Span{Start: minute, Length: Minute}})
		for span, ok := c.NextRollUp(); ok; span, ok = c.NextRollUp() {
			c = c.With(File{Span: span})
		}
	}
	// The worst case: at each end 10 minutes, 5 tens and 23 hours, and a day between.
	if spans := must(c.cover(day+1, day+3*Day-1)); len(spans) != 2*(10+5+23)+1 {
		t.Fatalf("the range takes %d files", len(spans))
	}
}

func sampleFile(length hop.Window, shuffle uint64) []byte {
	random, b := rand.New(rand.NewPCG(1, 0)), NewBuilder(Span{Start: day, Length: length}, 0)
	var windows []collapse.Table
	for w := range Minute {
		windows = append(windows, randomWindow(random, day+w, 50, 10))
	}
	for _, i := range rand.New(rand.NewPCG(shuffle, 0)).Perm(len(windows)) {
		addWindow(b, day+hop.Window(i), windows[i])
	}
	return b.Bytes()
}

func TestFileDependsOnlyOnItsContent(t *testing.T) {
	if !bytes.Equal(sampleFile(Minute, 1), sampleFile(Minute, 2)) {
		t.Fatal("the order in which windows were added changed the file")
	}
}

func open(data []byte, span Span) (*reader, error) {
	file := bytes.NewReader(data)
	f, err := readFooter(file, file.Size(), span)
	return &reader{footer: f, file: file}, err
}

func verify(data []byte, span Span) error {
	r, err := open(data, span)
	if err != nil {
		return err
	}
	return r.verify()
}

func TestEveryFlippedByteAndEveryCutIsNoticed(t *testing.T) {
	span, data := Span{Start: day, Length: Minute}, sampleFile(Minute, 1)
	if err := verify(data, span); err != nil {
		t.Fatal(err)
	}
	for i := range data {
		data[i] ^= 0x10
		flipped := verify(data, span)
		data[i] ^= 0x10
		if cut := verify(data[:i], span); !errors.Is(flipped, platform.ErrDamaged) || !errors.Is(cut, platform.ErrDamaged) {
			t.Fatalf("at byte %d of %d, a flip gives %v and a cut %v", i, len(data), flipped, cut)
		}
	}
	if err := verify(data, Span{Start: day + Minute, Length: Minute}); err == nil {
		t.Fatal("a file was taken for another minute's")
	}
	data[len(data)-1]++
	if err := verify(data, span); err == nil || !strings.Contains(err.Error(), fmt.Sprint("format version ", version+1)) {
		t.Fatalf("a later version gives %v", err)
	}
}

func TestNamesParseBack(t *testing.T) {
	for _, length := range Lengths {
		span := Span{Start: day + length, Length: length}
		if got, ok := ParseName(span.Name() + platform.TempSuffix); !ok || got != span {
			t.Errorf("%s parses as %+v", span.Name(), got)
		}
	}
	if span, ok := ParseName("snapshot-7"); ok {
		t.Errorf("another kind of file parses as %+v", span)
	}
}

// FuzzFile gives the decoders bytes whose checksums have been made right, since
// otherwise nothing would get past those.
func FuzzFile(f *testing.F) {
	for _, length := range []hop.Window{Minute, Hour} {
		data := sampleFile(length, 1)
		r := must(open(data, Span{Start: day, Length: length}))
		end := r.evidence.offset + int64(r.evidence.size)
		f.Add(data[:end], data[end:len(data)-trailerBytes], length == Minute)
	}
	f.Fuzz(func(t *testing.T, data, body []byte, minute bool) {
		v := byte(1)
		if bytes.HasPrefix(body, []byte{version}) {
			v = version
		}
		span := Span{Start: day, Length: Hour}
		if minute {
			span.Length = Minute
		}
		footer, err := parseFooter(body, span, int64(len(data)), v)
		if err != nil {
			return
		}
		bless := func(e *extent) { e.sum = platform.Checksum(0, data[e.offset:][:e.size]) }
		for _, index := range [][]block{footer.byCallee, footer.byCaller} {
			for i := range index {
				bless(&index[i].extent)
			}
		}
		bless(&footer.evidence)
		r := reader{footer: footer, file: bytes.NewReader(data)}
		var sum collapse.Sum
		err = r.visitEvidence(day, day+1, func(hop.Key, hop.Window) {})
		err = errors.Join(err, r.verify(),
			r.addRows(&sum, collapse.Everything, day, day+4),
			r.addRows(&sum, collapse.Filter{Caller: 3, Callee: collapse.Any}, day, day+4),
			r.addRows(&sum, collapse.Filter{Caller: collapse.Any, Callee: gatewayID, Through: true}, day, day+4))
		if err != nil && !errors.Is(err, platform.ErrDamaged) {
			t.Fatalf("malformed bytes give %v", err)
		}
	})
}

func TestDetailOutlivesItsRetentionUntilItIsRolledUp(t *testing.T) {
	store, b := NewStore(sim.NewDisk(), "history"), NewBuilder(Span{Start: day, Length: Minute}, 0)
	window := randomWindow(rand.New(rand.NewPCG(1, 0)), day, 20, 5)
	addWindow(b, day, window)
	c := (&Catalog{}).With(must(store.Write(b))).SealedTo(day + Day) // A replay jumps a day ahead.

	c = rollUp(store, c.Expire(0, day+Day, 1<<30)).Expire(0, day+Day, 1<<30)
	var sum collapse.Sum
	must(store.Sum(&sum, c, collapse.Everything, day, day+Hour))
	if c.Has(Span{Start: day, Length: Minute}) || !maps.Equal(byName(sum.Table, collapse.Everything), byName(window, collapse.Everything)) {
		t.Fatalf("the catalog %+v has %d of %d rows", c, len(sum.Rows), len(window.Rows))
	}
}
