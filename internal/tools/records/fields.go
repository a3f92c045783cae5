package records

import (
	"slices"
	"strings"
	"unicode"
)

// A field is something that a row can say, as a column of CSV or a member in JSON.
type field uint8

const (
	fieldTime field = iota
	fieldStart
	fieldDate
	fieldSource
	fieldNetwork
	fieldLocal
	fieldPort

	fieldSrc
	fieldSrcIP
	fieldSrcPort
	fieldDst
	fieldDstIP
	fieldDstPort
	fieldFailed
	fieldUndirected
	fieldTranslated
	fieldVerdict
	// fieldHistory is Zeek's, with a letter for each kind of packet.
	fieldHistory
	fieldProtocol
	fieldReply
	// fieldObserver is the router or interface that saw a flow, and fieldSampling the share of packets that it looked at, or its inverse.
	fieldObserver
	fieldSampling
	// fieldTrueSrc and fieldTrueDst are a flow's ends beyond a NAT.
	fieldTrueSrc
	fieldTrueDst

	fieldKind
	fieldEnd
	// fieldMaybeEnd has no names of its own; see doubtfulField.
	fieldMaybeEnd
	fieldSighted
	fieldAddress
	fieldWorkload
	fieldService
	fieldRole
	fieldUntilReleased
	fieldName
	fieldNode
	fieldZone
	fieldVersion
	fieldBackend
	fieldBackendPort
	fieldEffectiveFrom
	// fieldLimit narrows or widens a lease in a way that leasemap has no means for.
	fieldLimit

	fieldCount
)

// fieldNames gives each field's own name, then what other tools call it. Where a row
// has several of them, the earliest in the list is read, unless the field readsAll.
var fieldNames = [fieldCount][]string{
	fieldTime:    {"time", "timestamp", "ts", "datetime", "event_time"},
	fieldStart:   {"start", "start_time", "started_at", "flow_start", "netflow_start", "conn_start", "connection_start", "event_start"},
	fieldDate:    {"date"},
	fieldSource:  {"source"},
	fieldNetwork: {"network"},
	fieldLocal:   {"local"},
	fieldPort:    {"port"},

	fieldSrc:     {"src"},
	fieldSrcIP:   {"src_ip", "source_ip", "src_addr", "src_address", "source_addr", "source_address", "saddr", "client_ip", "id.orig_h"},
	fieldSrcPort: {"src_port", "source_port", "sport", "client_port", "id.orig_p"},
	fieldDst:     {"dst", "dest", "destination"},
	fieldDstIP: {"dst_ip", "dest_ip", "destination_ip", "dst_addr", "dst_address", "dest_addr", "dest_address",
		"destination_addr", "destination_address", "daddr", "server_ip", "id.resp_h"},
	fieldDstPort:    {"dst_port", "dest_port", "destination_port", "dport", "server_port", "id.resp_p"},
	fieldFailed:     {"failed"},
	fieldUndirected: {"undirected"},
	fieldTranslated: {"translated"},
	fieldVerdict:    {"verdict", "disposition", "conn_state"},
	fieldHistory:    {"history"},
	fieldProtocol:   {"protocol", "proto"},
	fieldReply:      {"is_reply", "reply"},
	fieldObserver: {"interface_id", "exporter", "exporter_ip", "exporter_address", "exporter_name", "exporter_ipv4_address",
		"sampler_address", "observer", "observer_name", "observer_ip", "reporter", "router", "sensor"},
	fieldSampling: {"sampling_rate", "sample_rate", "sampling_interval"},
	fieldTrueSrc:  trueSrcNames,
	fieldTrueDst:  trueDstNames,

	fieldKind: {"kind", "event", "event_type", "type", "action"},
	fieldEnd: {"end", "end_time", "ended_at", "until", "released_at", "stopped_at", "finished_at", "deleted_at", "expires", "expires_at",
		"expire", "expiry", "valid_to", "valid_until", "ends", "lease_end", "stop_time", "terminated_at"},
	fieldMaybeEnd:      nil,
	fieldSighted:       {"sighted"},
	fieldAddress:       {"address", "ip", "ip_address", "addr", "prefix", "cidr"},
	fieldWorkload:      {"workload", "workload_id"},
	fieldService:       {"service", "service_name"},
	fieldRole:          {"role"},
	fieldUntilReleased: {"until_released"},
	fieldName:          {"name"},
	fieldNode:          {"node", "node_name"},
	fieldZone:          {"zone"},
	fieldVersion:       {"version"},
	fieldBackend:       {"backend"},
	fieldBackendPort:   {"backend_port"},
	fieldEffectiveFrom: {"effective_from"},
	fieldLimit:         {"ports", "host_port", "ttl", "duration", "netmask", "prefix_length"},
}

func (f field) String() string { return fieldNames[f][0] }

// readsAll reports whether each of the field's names may change what a row means, so that none may hide another.
func (f field) readsAll() bool {
	return f == fieldVerdict || f == fieldProtocol || f == fieldReply || f == fieldKind || f == fieldEnd || f == fieldAddress || f == fieldLimit ||
		f == fieldMaybeEnd || f == fieldTrueSrc || f == fieldTrueDst
}

// cell returns a value as it was meant. Databases and data frames have words for no value. A field
// that holds a name has only SQL's, and one that every row needs has none.
func (f field) cell(value string) cell {
	value = strings.TrimSpace(value)
	if f == fieldEnd && strings.HasPrefix(value, "9999-") { // A warehouse's date for "never".
		return ""
	}
	switch f {
	case fieldEnd, fieldEffectiveFrom, fieldPort, fieldSrcPort, fieldBackendPort, fieldFailed, fieldUndirected, fieldTranslated, fieldUntilReleased, fieldRole, fieldLocal, fieldLimit, fieldReply, fieldVerdict, fieldHistory:
		if len(value) <= len("infinity") && slices.ContainsFunc(noValue, func(word string) bool { return strings.EqualFold(word, value) }) {
			return ""
		}
	case fieldBackend, fieldNetwork, fieldSource, fieldName, fieldNode, fieldZone, fieldVersion:
		if value == "NULL" || value == `\N` {
			return ""
		}
	default:
	}
	return cell(value)
}

var noValue = []string{"NULL", `\N`, "None", "nil", "NaN", "NaT", "NA", "N/A", "#N/A", "-", "infinity"}

// A column is a name as a file writes it, and what it means.
type column struct {
	name string
	// plain is the name's letters and digits, in lower case.
	plain string
	// rank is the name's place in its field's list, from 1. It is 0 if no field has it.
	rank  uint8
	field field
}

var knownColumns = func() map[string]column {
	known := map[string]column{}
	for f, names := range fieldNames {
		for i, name := range names {
			known[plainName(name)] = column{rank: uint8(i + 1), field: field(f)}
		}
	}
	return known
}()

// columnNamed takes "Src IP", "src-ip" and "srcIP" for src_ip.
func columnNamed(name string) column {
	plain := plainName(name)
	c, known := knownColumns[plain]
	if f, doubtful := doubtfulField(name); doubtful && !known {
		c = column{rank: doubtfulRank, field: f}
	} else if name == "@version" { // Logstash adds that of its own format to every record.
		c = column{}
	}
	c.name, c.plain = strings.Clone(strings.TrimSpace(name)), plain
	return c
}

func plainName(name string) string {
	return strings.Map(func(r rune) rune {
		if unicode.IsLetter(r) || unicode.IsDigit(r) {
			return unicode.ToLower(r)
		}
		return -1
	}, name)
}

// maxIgnored bounds the ignored fields that a note names.
const maxIgnored = 30

// ignored is the names of fields that had no effect, in the order first seen.
type ignored []string

func (i *ignored) add(names ...string) {
	for _, name := range names {
		if len(*i) < maxIgnored && name != "" && !slices.Contains(*i, name) {
			*i = append(*i, name)
		}
	}
}
