package main

import (
	"fmt"
	"strings"
	"time"

	"github.com/leasemap/leasemap/internal/base/hop"
)

// The designs differ in how they find the flows that a late lease moves.
const (
	// byIndex keeps the flows twice, sorted by each end, and retracts those of the changed addresses.
	byIndex = "index"
	// byScan keeps them once, as they came, and reads them all to retract the same ones.
	byScan = "scan"
	// byRejoin keeps them so too, and looks up both ends of every flow that a lease could have changed.
	byRejoin = "rejoin"
)

const (
	// roundsPerSearch is how many rounds are searched for one set of addresses. Older ones have fewer that changed.
	roundsPerSearch = 15

	durable = "fsync_after_insert = 1, fsync_part_directory = 1"
	// lean leaves out what costs CPU and saves only space.
	lean = `default_compression_codec = 'NONE', compress_marks = 0, compress_primary_key = 0, min_compress_block_size = 16384,
		index_granularity_bytes = 0, min_bytes_for_wide_part = 0, ratio_of_defaults_for_sparse_serialization = 1,
		auto_statistics_types = '', old_parts_lifetime = 1`
)

// A flow's details are one number, because sorting moves each column on its own. From the top: the
// nanoseconds since its round began, the source port, the destination port, and whether it failed.
const sourcePortShift, timeShift = 17, 33

// flowTable has a partition for each round, so its parts are never merged, and go when their windows are final.
func flowTable(name, order, settings string) string {
	return fmt.Sprintf(`CREATE TABLE %s (round UInt16 CODEC(LZ4), src UInt32, dst UInt32, details UInt64)
		ENGINE MergeTree PARTITION BY round ORDER BY %s SETTINGS %s, %s`, name, order, lean, settings)
}

// unpacked gives flows their time ts, their dport and failed.
func unpacked(start time.Time, round, flows string) string {
	return fmt.Sprintf(`(SELECT src, dst, toInt64(%d + %s * 1000000000 + bitShiftRight(details, %d)) AS ts,
		toUInt16(bitShiftRight(details, %d)) AS dport, bitAnd(toUInt8(details), 1) AS failed FROM %s)`, start.UnixNano(), round, timeShift, portShift, flows)
}

func plainFlowTable(name string) string {
	return flowTable(name, "()", "index_granularity = 65536, "+durable)
}

// bucket sorts in half the passes that a whole address takes.
func bucket(address string) string { return "toUInt16(" + address + ")" }

func schema(design string) []string {
	// A hop is its callee, caller, port and whether it failed, in one number.
	hops := `CREATE TABLE hops (window UInt32, hop UInt64, flows Int64) ENGINE SummingMergeTree PARTITION BY window ORDER BY hop
		SETTINGS index_granularity = 2048, min_rows_to_fsync_after_merge = 1, ` + lean
	if design != byIndex {
		return []string{hops, plainFlowTable("flows")}
	}
	const granules = "index_granularity = 1024"
	return []string{hops, flowTable("flows", bucket("src"), granules+", "+durable), flowTable("by_dst", bucket("dst"), granules)}
}

func dictionaries(flat, stretches string) []string {
	return []string{
		fmt.Sprintf(`CREATE DICTIONARY flat (key UInt64, value UInt16 DEFAULT %d) PRIMARY KEY key SOURCE(CLICKHOUSE(QUERY %s))
			LIFETIME(0) LAYOUT(FLAT(INITIAL_ARRAY_SIZE %[3]d MAX_ARRAY_SIZE %[3]d))`, movedBit|varies, quote("SELECT * FROM "+flat), flatSize),
		fmt.Sprintf(`CREATE DICTIONARY stretches (address UInt64, first Int64, last Int64, owners UInt32 DEFAULT 0) PRIMARY KEY address
			SOURCE(CLICKHOUSE(QUERY %s)) LIFETIME(0) LAYOUT(RANGE_HASHED()) RANGE(MIN first MAX last)`, quote("SELECT * FROM "+stretches)),
	}
}

func flatValue(end string) string {
	return fmt.Sprintf("dictGet('flat', 'value', toUInt64(bitXor(%s, toUInt32(%d))))", end, flatBase)
}

// stretchOwners has the earlier owner in its upper half, and the present one in its lower.
func stretchOwners(end string) string {
	return fmt.Sprintf("dictGet('stretches', 'owners', toUInt64(%s), ts)", end)
}

// freshOwner is the owner of one end of a flow that has just come.
func freshOwner(end string) string {
	return fmt.Sprintf("if((bitAnd(%s, %d) AS fresh_%s) = %[2]d, toUInt16(%[4]s), fresh_%[3]s)", flatValue(end), varies, end, stretchOwners(end))
}

// withOwners adds src_was, src_now, dst_was and dst_now to flows of any open window.
func withOwners(flows string) string {
	sql := "(SELECT ts, dport, failed"
	for _, end := range []string{"src", "dst"} {
		sql += fmt.Sprintf(`, toUInt16(if((%s AS %s_flat) >= %d, %s, toUInt32(%[2]s_flat * 0x10001)) AS %[2]s_both) AS %[2]s_now,
			toUInt16(bitShiftRight(%[2]s_both, 16)) AS %[2]s_was`, flatValue(end), end, movedBit, stretchOwners(end))
	}
	return sql + " FROM " + flows + ")"
}

// Where a hop's number has its fields. While flows are counted, the window is above them.
const portShift, callerShift, calleeShift, windowShift = 1, 17, 32, 47

// key is a flow's hop and its window, counted from base, since one number is the quickest to group by.
func key(base hop.Window, caller, callee string) string {
	return fmt.Sprintf(`toUInt64(intDiv(toUInt64(ts - %d), %d) * %d + %s * %d + %s * %d + (%[4]s >= %[8]d) * dport * %[9]d + failed)`,
		base.Start(), hop.WindowLength, 1<<windowShift, callee, 1<<calleeShift, caller, 1<<callerShift, firstMiddlebox, 1<<portShift)
}

// addCounts adds rows of a key k and its flows n to the hops.
func addCounts(base hop.Window, counts string) string {
	return fmt.Sprintf("INSERT INTO hops SELECT %d + bitShiftRight(k, %d), bitAnd(k, %d), n FROM (%s) WHERE n != 0",
		base, windowShift, 1<<windowShift-1, counts)
}

func countFresh(base hop.Window, flows string) string {
	return addCounts(base, fmt.Sprintf("SELECT %s AS k, count() AS n FROM (SELECT ts, dport, failed, %s AS caller, %s AS callee FROM %s) GROUP BY k",
		key(base, "caller", "callee"), freshOwner("src"), freshOwner("dst"), flows))
}

// threadsFor lets a correction of so many stretches end within a second or so. More threads cost more CPU.
func threadsFor(changed int) int { return min(max(changed/400, 3), 12) }

// move takes flows off the hop of one pair of owners and puts them on that of another.
func (c correction) move(flows string, from, to [2]string) string {
	base := c.base
	return addCounts(base, fmt.Sprintf(`SELECT k, sum(sign) AS n FROM (SELECT %s AS before, %s AS after FROM %s WHERE before != after)
		ARRAY JOIN [before, after] AS k, [-1, 1] AS sign GROUP BY k`, key(base, from[0], from[1]), key(base, to[0], to[1]), withOwners(flows))) +
		fmt.Sprint(" SETTINGS max_threads = ", c.threads)
}

// A search is for the flows of some addresses in the rounds from first to last.
type search struct {
	first, last int
	addresses   []uint32
}

func list(numbers []uint32) string { return strings.ReplaceAll(fmt.Sprint(numbers), " ", ",") }

// A correction is the work that one edition causes, in the windows from base on. Round 0 began at start.
type correction struct {
	start    time.Time
	base     hop.Window
	threads  int
	searches []search
}

// found returns the flows that pass the searches' filter. Each round is a partition, so the hint is exact.
func (c correction) found(table string, filter func(addresses []uint32) string) string {
	var parts []string
	for _, s := range c.searches {
		parts = append(parts, fmt.Sprintf("SELECT _partition_value.1 AS r, src, dst, details FROM %s %s AND indexHint(round BETWEEN %d AND %d)",
			table, filter(s.addresses), s.first, s.last))
	}
	return unpacked(c.start, "r", "("+strings.Join(parts, " UNION ALL ")+")")
}

// byIndex moves the flows' sources, and then their destinations, so a flow that is found by both ends moves once.
func (c correction) byIndex() []string {
	found := func(table, end string) string {
		return c.found(table, func(addresses []uint32) string {
			var buckets []uint32
			for _, a := range addresses {
				buckets = append(buckets, uint32(uint16(a)))
			}
			return fmt.Sprintf("PREWHERE %s IN %s WHERE indexHint(%s IN %s)", end, list(addresses), bucket(end), list(buckets))
		})
	}
	halfway := [2]string{"src_now", "dst_was"}
	return []string{
		c.move(found("flows", "src"), [2]string{"src_was", "dst_was"}, halfway),
		c.move(found("by_dst", "dst"), halfway, [2]string{"src_now", "dst_now"}),
	}
}

func (c correction) byScan() string {
	return c.moveAll(func(addresses []uint32) string {
		return fmt.Sprintf("PREWHERE src IN %s OR dst IN %[1]s WHERE 1", list(addresses))
	})
}

func (c correction) byRejoin() string { return c.moveAll(func([]uint32) string { return "WHERE 1" }) }

func (c correction) moveAll(filter func([]uint32) string) string {
	return c.move(c.found("flows", filter), [2]string{"src_was", "dst_was"}, [2]string{"src_now", "dst_now"})
}

// callers asks for a service's callers from a window on.
func callers(callee service, from hop.Window) string {
	return fmt.Sprintf(`SELECT bitAnd(bitShiftRight(hop, %d), %d) AS caller, sum(flows) AS n FROM hops
		WHERE window >= %d AND hop >= %d AND hop < %d GROUP BY caller HAVING n > 0 ORDER BY n DESC`,
		callerShift, varies, from, uint64(callee)<<calleeShift, uint64(callee+1)<<calleeShift)
}
