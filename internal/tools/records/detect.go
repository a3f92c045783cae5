package records

import (
	"bytes"
	"errors"
	"fmt"
	"regexp"
)

// foreignFormats are files that people are likely to try, and what to do instead.
var foreignFormats = []struct {
	start *regexp.Regexp
	cause string
}{
	{regexp.MustCompile(`^PK\x03\x04`), "this is a zip archive or a workbook; unpack it, or save it as CSV"},
	{regexp.MustCompile(`^(BZh\d1AY&SY|.7zXZ\x00|\(./.)`), "this is compressed, and only gzip is read; unpack it"},
	{regexp.MustCompile(`^PAR1`), "this is a Parquet file; export it as CSV or JSON Lines"},
	{regexp.MustCompile(`\x00`), "this is not UTF-8 text, or UTF-16 with a byte order mark; save it as UTF-8, plain or gzipped"},
	{regexp.MustCompile(`\bsrc=\S+ dst=\S+ (sport|type)=`), "this is the output of conntrack, which is not a format that is read; " +
		"run leasemap-agent probe on that machine, or convert it to CSV with the columns time,src,dst"},
	{regexp.MustCompile(`(?m)^[\d:. -]+ (\S+ +\S+ +)?IP6? \S+ > \S+:`), "this is the output of tcpdump, which lists packets; " +
		"run leasemap-agent probe on that machine, or convert it to CSV with one row for each connection"},
	{regexp.MustCompile(`(?m) (->|<-|<>) .* (FORWARDED|DROPPED|TRACED|ALLOWED|DENIED)\b`), "this is Hubble's output for people; run hubble observe with -o jsonpb"},
	{regexp.MustCompile(`(?m)^apiVersion: `), errKubernetes.Error()},
}

var errKubernetes = errors.New("these are Kubernetes objects, which are not a format that is read, since they show only the present; " +
	"run leasemap-agent kubernetes, or convert them to lease events (kind, time, address, workload, service)")

// jsonStart is an object, or an array of objects. A bracket may also start a title or a log line.
var jsonStart = regexp.MustCompile(`^(\{|\[\s*[{\]]|\[?\s*$)`)

// sniffBytes is how much of a file is searched for the marks of a foreign format.
const sniffBytes = 4096

// detect returns the format of a file's first block, and the block without its header.
func detect(b block, opts *Options) (format, block, error) {
	start := bytes.TrimSpace(b.text)
	if jsonStart.MatchString(afterAsides(string(start))) {
		return jsonFormat{opts}, b, nil
	}
	if f, body, err := findHeader(b, opts); f != nil || err != nil {
		return f, body, err
	}
	for _, foreign := range foreignFormats {
		if foreign.start.Match(start[:min(len(start), sniffBytes)]) {
			return nil, b, errors.New(foreign.cause)
		}
	}
	first, _, _ := bytes.Cut(start, newline)
	return nil, b, fmt.Errorf("this is not JSON objects, and has no CSV header such as time,src,dst or time,src_ip,src_port,dst_ip,dst_port "+
		"or kind,time,address,workload,service,role. An access log needs --format. It starts with %.80q", bytes.TrimSpace(first))
}
