package accesslog

import (
	"fmt"
	"strconv"
	"strings"
	"time"
)

const traefikRemedy = `Start Traefik with these options, and drop none of its fields:
--accesslog=true --accesslog.format=json --accesslog.fields.defaultmode=keep`

const (
	traefikStart = iota
	traefikTook
	traefikClient
	traefikStatus
	traefikService
	traefikBackend
	traefikFields
)

var traefikNames = map[string]int{
	"StartUTC": traefikStart, "StartLocal": traefikStart, "Duration": traefikTook, "ClientAddr": traefikClient,
	"DownstreamStatus": traefikStatus, "ServiceName": traefikService, "ServiceAddr": traefikBackend,
}

func (p *Parser) traefikObject(line string) (entry, error) {
	var f [traefikFields]string
	if err := members(line, traefikNames, f[:]); err != nil {
		return entry{}, err
	}
	switch {
	case f[traefikStart]+f[traefikClient]+f[traefikStatus] == "":
		if strings.Contains(line, `"level":`) {
			return entry{}, errUncounted
		}
		return entry{}, errOther
	case f[traefikStart] == "" || f[traefikTook] == "" || f[traefikClient] == "" || f[traefikStatus] == "":
		return entry{}, p.lacks("StartUTC, Duration, ClientAddr or DownstreamStatus")
	case f[traefikBackend] == "" && f[traefikService] != "" && !strings.HasSuffix(f[traefikService], "@internal") && f[traefikStatus][0] == '2':
		return entry{}, p.lacks("ServiceAddr")
	}
	var r reader
	took, err := strconv.ParseInt(f[traefikTook], 10, 64)
	if err != nil {
		r.fail("a number", f[traefikTook])
	}
	e := entry{
		end: r.time(time.RFC3339Nano, f[traefikStart]).Add(time.Duration(took)), took: time.Duration(took),
		client: r.optional(f[traefikClient]), status: r.number(f[traefikStatus]), upstream: f[traefikService],
	}
	if r.err != nil {
		return e, r.err
	}
	if e.backend = r.optional(f[traefikBackend]); r.err != nil {
		return e, fmt.Errorf("the server %.60q is given by name, and Traefik does not log its address", f[traefikBackend])
	}
	return fromNetwork(e, nil)
}
