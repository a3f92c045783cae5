package lease

import (
	"bytes"
	"fmt"
	"iter"
	"math/rand/v2"
	"net/netip"
	"os"
	"slices"
	"testing"

	"github.com/leasemap/leasemap/internal/base/address"
	"github.com/leasemap/leasemap/internal/base/hop"
)

// everyKindOfRecord must stay as it is: releases 0.1.0 and 0.2.0 wrote the files in testdata from it.
func everyKindOfRecord() (records []record) {
	addresses := []string{"::", "10.0.0.1", "10.0.0.2", "2001:db8::1"}
	times := []hop.Time{0, 1, 2e3, 3e6, 4e9, 1.7e18, hop.Forever - 7}
	for i := range len(addresses) * len(times) * 8 {
		f := fact{addr: shared(addresses[i%4]), time: times[i%7], flags: flags(i/28) & headFlags}
		f.from, f.party = f.time+hop.Time(i/28&4), hop.Party(i*i*41)
		records = append(records, record{fact: f, workload: bytes.Repeat([]byte("job-"), []int{1, 2, 128}[i%3])})
	}
	slices.SortFunc(records, record.compare)
	return records
}

func yielding(records []record) iter.Seq2[record, error] {
	return func(yield func(record, error) bool) {
		for _, r := range records {
			if !yield(r, nil) {
				return
			}
		}
	}
}

func encoded(tb testing.TB, records []record) []byte {
	var file bytes.Buffer
	if err := encodeFile(&file, cutRange{1, 1}, yielding(records)); err != nil {
		tb.Fatal(err)
	}
	return file.Bytes()
}

func decoded(file []byte) (packed []byte, err error) {
	blocks, err := decodeIndex(bytes.NewReader(file), int64(len(file)), cutRange{1, 1})
	for i := 0; i < len(blocks) && err == nil; i++ {
		var more []byte
		more, err = blocks[i].read(bytes.NewReader(file))
		packed = append(packed, more...)
	}
	return packed, err
}

// everyKindOfCopy adds what only version 3 has.
func everyKindOfCopy() []record {
	records := everyKindOfRecord()
	for i := range records {
		r := &records[i]
		r.addr.Network, r.addr.HostBits = address.Network(i%3*30000), uint16(i%5*8)
		if !r.is(isRelease) {
			r.flags, r.source, r.verdict = flags(uint8(i*5))&^isRelease, sourceID(i%11*i*i), r.time+hop.Time(i%2)
			r.details = packLabels(workloadLabels{string(r.workload[:i%2*len(r.workload)]), string(r.workload[:i%5/4*len(r.workload)]), "", ""})
		}
	}
	slices.SortFunc(records, record.compare)
	return records
}

// everyKindOfClaim adds what only version 4 has.
func everyKindOfClaim() []record {
	records := everyKindOfCopy()
	for i := range records {
		switch r := &records[i]; {
		case r.is(isRelease):
		case i%3 == 0:
			*r = r.withTerms(terms{ID: fmt.Sprint(i), Sure: newPeriod(r.time, hop.Forever), Possible: newPeriod(0, hop.Forever), Replaced: r.from})
			r.flags |= isClaim
		case i%3 == 1:
			r.flags, r.details = r.flags|hasEnd, append([]byte{byte(i % 128)}, r.details...)
		}
	}
	slices.SortFunc(records, record.compare)
	return records
}

func TestFilesOfEachVersionGiveEveryKindOfRecord(t *testing.T) {
	for version := byte(rowsVersion); version <= fileVersion; version++ {
		records := everyKindOfClaim()
		file := encoded(t, records)
		if version < fileVersion {
			var err error
			file, err = os.ReadFile(fmt.Sprint("testdata/version-", version))
			if err != nil {
				t.Fatal(err)
			}
			if version < scopedVersion {
				records = everyKindOfRecord()
			} else if version == scopedVersion {
				records = everyKindOfCopy()
			}
		}
		var want []byte
		for _, r := range records {
			want = r.append(want)
		}
		if got, err := decoded(file); err != nil || !bytes.Equal(got, want) || file[len(file)-1] != version {
			t.Errorf("version %d gave %d bytes of records, %v; want %d", version, len(got), err, len(want))
		}
		file[len(file)-1] = version%fileVersion + 1
		if _, err := decodeIndex(bytes.NewReader(file), int64(len(file)), cutRange{1, 1}); err == nil {
			t.Errorf("a file of version %d passes for another", version)
		}
	}
}

// tenancies returns what a file of 144 cuts has for some addresses: 11 leases each, among 9,000 services.
func tenancies(unit hop.Time, workload func(random *rand.Rand, service string) string) (records []record) {
	random := rand.New(rand.NewPCG(1, 2))
	words := make([]string, 300)
	for i := range words {
		for range 4 + random.IntN(5) {
			words[i] += string(rune('a' + random.IntN(26)))
		}
	}
	for a := range 5000 {
		f := fact{addr: address.From(address.Shared, netip.AddrFrom4([4]byte{10, 0, byte(a >> 8), byte(a)})), time: 1.7e18}
		for range 11 {
			service := random.IntN(9000)
			name := []byte(workload(random, words[service%300]+"-"+words[service/30]))
			f.time += hop.Time(random.Int64N(20e9)) / unit * unit
			records = append(records, record{fact: fact{addr: f.addr, time: f.time, from: f.time, party: hop.Party(service * 4), source: 1, flags: promised}, workload: name})
			f.time += hop.Time(random.Int64N(4600e9)) / unit * unit
			records = append(records, record{fact: fact{addr: f.addr, time: f.time, from: f.time, flags: isRelease}, workload: name})
		}
	}
	slices.SortFunc(records, record.compare)
	return records
}

func BenchmarkFileSize(b *testing.B) {
	named := func(r *rand.Rand, service string) string { return fmt.Sprintf("%s-%06x", service, r.IntN(1<<24)) }
	uid := func(r *rand.Rand, _ string) string { return fmt.Sprintf("%016x%016x", r.Uint64(), r.Uint64()) }
	for name, records := range map[string][]record{
		"names,ns": tenancies(1, named), "names,s": tenancies(second, named), "uids,ns": tenancies(1, uid), "uids,s": tenancies(second, uid),
	} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				b.ReportMetric(float64(len(encoded(b, records)))/float64(len(records)), "B/event")
			}
		})
	}
}
