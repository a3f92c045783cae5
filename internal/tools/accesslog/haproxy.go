package accesslog

import "time"

const haproxyRemedy = `In each HTTP frontend, or in defaults, put this line in place of "option httplog":
log-format '%ci:%cp [%tr] %ft %b/%s %TR/%Tw/%Tc/%Tr/%Ta %ST %B %CC %CS %tsc %ac/%fc/%bc/%sc/%rc %sq/%bq leasemap="%Ts.%ms %Tt %Ta %ci %fi %fp %ST %si %sp %b" %hr %hs %{+Q}r'`

// haproxyText reads the marked field, since HAProxy's own line has a time with no zone, and only a server's name.
// %Ts is when HAProxy began to wait for the request, and %Tt runs from then. %Ta runs from the request's first byte.
func (p *Parser) haproxyText(line string) (entry, error) {
	var f [10]string
	if err := marked(line, f[:]); err != nil {
		return entry{}, err
	}
	var r reader
	e := entry{
		end: r.unix(f[0]).Add(r.milliseconds(f[1])), took: r.milliseconds(f[2]), precision: 2 * time.Millisecond, client: r.optional(f[3]),
		middlebox: r.withPort(r.optional(f[4]), f[5]), status: r.number(f[6]), backend: r.withPort(r.optional(f[7]), f[8]), upstream: f[9],
	}
	return fromNetwork(e, r.err)
}
