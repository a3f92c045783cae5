package wire

import (
	"errors"
	"slices"

	"github.com/leasemap/leasemap/api"
)

// Columns decodes the fields of one batch at a time, each only when asked for. A
// returned slice has a value per flow, belongs to the Columns, and may be changed
// until the next Open. The zero Columns is ready to use.
type Columns struct {
	// The batch's first flows are decoded, and all but the skipped ones returned.
	flows, skipped int
	earliest       int64
	columns        [columnCount + requestColumns]column

	times              []int64
	srcs, dsts         []Addr
	srcs4, dsts4       []uint32
	srcPorts, dstPorts []uint32
	marks, words       []uint32
	backends           []Addr
	detailWords        [requestColumns][]uint32
	details            Details
	// checked has scopes that passed. A fleet's batches have few.
	checked map[Scope]bool
}

// Open finds the columns of b.
func (c *Columns) Open(b *Batch) error {
	c.flows, c.skipped, c.earliest = 0, 0, b.Earliest
	if b.Flows > api.MaxFlows {
		return errColumns
	}
	rest := b.body[countBytes:]
	if b.Flows > 0 {
		rest = b.body[columnsAt:]
		stored := c.columns[:columnCount]
		if !b.marked {
			stored, c.columns[marks] = c.columns[:marks], column{}
		}
		var ok bool
		if rest, ok = parseColumns(stored, rest, b.Flows); ok && b.Requests {
			details := c.columns[columnCount:]
			if !b.Version4 {
				details, details[silentSeconds] = details[:silentSeconds], column{}
			}
			rest, ok = parseColumns(details, rest, b.Flows)
		}
		if !ok {
			return errColumns
		}
	}
	if len(rest) != 0 {
		return errColumns
	}
	c.flows = b.Flows
	return nil
}

func parseColumns(columns []column, data []byte, flows int) (rest []byte, ok bool) {
	for i := range columns {
		if data, ok = columns[i].parse(data, flows); !ok {
			return nil, false
		}
	}
	return data, true
}

// Narrow leaves out the flows whose times are not in [from, until), and returns how
// many remain. The next Open ends its effect.
func (c *Columns) Narrow(from, until int64) int {
	times := c.Times()
	end, _ := slices.BinarySearch(times, until)
	start, _ := slices.BinarySearch(times[:end], from)
	c.flows, c.skipped = c.skipped+end, c.skipped+start
	return end - start
}

// Check opens b, and returns the refusal that it earns by its form alone, or nil.
func (c *Columns) Check(b *Batch) *api.Error {
	if refusal := b.checkHeader(); refusal != nil {
		return refusal
	}
	if err := errors.Join(c.Open(b), c.checkTimes(b.Latest), c.checkKinds(b), c.checkScope(b.Scope)); err != nil {
		return api.Errorf(api.CodeInvalid, "%v", err)
	}
	return nil
}

// checkTimes makes sure that the header's times can be trusted without decoding.
func (c *Columns) checkTimes(latest int64) error {
	if c.flows == 0 {
		return nil
	}
	// Neither sum can overflow, since each adds at most 2^17 numbers of 32 bits.
	low, high := c.sum(gapLow), c.sum(gapHigh)
	if latest < c.earliest || high>>31 != 0 || high<<32+low != uint64(latest-c.earliest) {
		return errors.New("the batch's times don't run from its earliest to its latest")
	}
	return nil
}

func (c *Columns) checkKinds(b *Batch) error {
	if b.Requests {
		return c.checkRequests(b.Version4)
	}
	return c.checkMarks(b.Uncounted)
}

// checkMarks makes sure that the header's count can be trusted without decoding. It also keeps
// the other marks free for later releases to give a meaning.
func (c *Columns) checkMarks(uncounted int) error {
	var union uint32
	var sum uint64
	if c.Marked() {
		for _, m := range c.Marks() {
			union, sum = union|m, sum+markWeights[m%(1<<MarkBits)]
		}
	}
	switch {
	case union>>MarkBits != 0:
		return errors.New("a flow has an unknown mark")
	case sum >= misfitWeight:
		return errors.New("only a witness can be translated")
	case sum != uint64(uncounted):
		return errors.New("the batch's marks don't fit its count of witnesses and undirected flows")
	}
	return nil
}

// misfitWeight is more than any batch has flows.
const misfitWeight = 1 << 32

// markWeights has 1 for the marks of an uncounted record, and misfitWeight for those that no record may have.
var markWeights = func() (weights [1 << MarkBits]uint64) {
	for m := range weights {
		if weights[m] = uint64(CountUncounted([]uint32{uint32(m)})); m&(MarkWitness|MarkTranslated|MarkFailed) == MarkTranslated {
			weights[m] = misfitWeight
		}
	}
	return weights
}()

// CountUncounted returns how many of the records with these marks are in no total of flows.
func CountUncounted(marks []uint32) (n int) {
	for _, m := range marks {
		n += int(min(m&MarksUncounted, 1))
	}
	return n
}

// maxChecked bounds the scopes that are remembered. The next makes them be forgotten.
const maxChecked = 64

func (c *Columns) checkScope(scope []byte) error {
	if len(scope) == 0 || c.checked[Scope(scope)] {
		return nil
	}
	if _, err := Scope(scope).API(); err != nil {
		return err
	}
	if c.checked == nil || len(c.checked) == maxChecked {
		c.checked = map[Scope]bool{}
	}
	c.checked[Scope(scope)] = true
	return nil
}

func (c *Columns) sum(column int) (sum uint64) {
	if col := &c.columns[column]; col.constant() {
		return uint64(col.base) * uint64(c.flows)
	}
	for _, v := range c.decode(&c.words, column) {
		sum += uint64(v)
	}
	return sum
}

// Times returns the flows' times, which never fall.
func (c *Columns) Times() []int64 {
	c.times = resize(c.times, c.flows)
	times, t := c.times, c.earliest
	for i, gap := range c.decode(&c.words, gapLow) {
		t += int64(gap)
		times[i] = t
	}
	if high := &c.columns[gapHigh]; !high.constant() || high.base != 0 {
		var carried int64
		for i, gap := range c.decode(&c.words, gapHigh) {
			carried += int64(gap) << 32
			times[i] += carried
		}
	}
	return times[c.skipped:]
}

// First returns the time of a checked batch's first flow, which may be after its Earliest, or 0 if it has none.
func (b *Batch) First() int64 {
	var c Columns
	if c.Open(b) != nil || c.flows == 0 {
		return 0
	}
	c.flows = 1
	return c.Times()[0]
}

// Srcs returns the flows' source addresses.
func (c *Columns) Srcs() []Addr { return c.addresses(&c.srcs, srcWords) }

// Dsts returns the flows' destination addresses.
func (c *Columns) Dsts() []Addr { return c.addresses(&c.dsts, dstWords) }

// IPv4 returns the flows' addresses as numbers, if the columns' headers show that all
// are IPv4. That is quicker than Srcs and Dsts.
func (c *Columns) IPv4() (srcs, dsts []uint32, ok bool) {
	for word, want := range [...]uint32{0, 0, 0xffff} {
		src, dst := &c.columns[srcWords+word], &c.columns[dstWords+word]
		if !src.constant() || !dst.constant() || src.base != want || dst.base != want {
			return nil, nil, false
		}
	}
	return c.unpack(&c.srcs4, srcWords+3), c.unpack(&c.dsts4, dstWords+3), true
}

// SrcPorts returns the flows' source ports. Only the low 16 bits count.
func (c *Columns) SrcPorts() []uint32 { return c.unpack(&c.srcPorts, srcPort) }

// DstPorts returns the flows' destination ports. Only the low 16 bits count.
func (c *Columns) DstPorts() []uint32 { return c.unpack(&c.dstPorts, dstPort) }

// Marked returns false if the columns' headers show that no flow has a mark.
func (c *Columns) Marked() bool {
	return c.flows > 0 && (!c.columns[marks].constant() || c.columns[marks].base != 0)
}

// Marks returns the flows' marks.
func (c *Columns) Marks() []uint32 { return c.unpack(&c.marks, marks) }

// AppendFlows appends the flows, with all their fields.
func (c *Columns) AppendFlows(dst []Flow) []Flow {
	times, srcs, dsts := c.Times(), c.Srcs(), c.Dsts()
	srcPorts, dstPorts, marks := c.SrcPorts(), c.DstPorts(), c.Marks()
	for i, t := range times {
		dst = append(dst, Flow{Time: t, Src: srcs[i], Dst: dsts[i], SrcPort: uint16(srcPorts[i]), DstPort: uint16(dstPorts[i])}.withMarks(marks[i]))
	}
	return dst
}

func (c *Columns) addresses(buf *[]Addr, first int) []Addr {
	*buf = resize(*buf, c.flows)
	addrs, words := *buf, c.columns[first:first+4]
	// The leading words are constant in an IPv4 batch, and are filled with the last.
	w0, w1, w2 := words[0].base, words[1].base, words[2].base
	for i, w3 := range c.decode(&c.words, first+3) {
		a := &addrs[i]
		a[0], a[1], a[2], a[3] = w0, w1, w2, w3
	}
	for word := range 3 {
		if !words[word].constant() {
			for i, w := range c.decode(&c.words, first+word) {
				addrs[i][word] = w
			}
		}
	}
	return addrs[c.skipped:]
}

func (c *Columns) unpack(buf *[]uint32, column int) []uint32 {
	return c.decode(buf, column)[c.skipped:]
}

func (c *Columns) decode(buf *[]uint32, column int) []uint32 {
	if *buf = resize(*buf, c.flows); c.flows > 0 {
		c.columns[column].unpack(*buf)
	}
	return *buf
}
