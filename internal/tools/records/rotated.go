package records

import "slices"

// share cuts the flows of joined captures where each goes on from the last, as rotated ones do. A capture's
// ID then stays the same when later ones come with it, unless they change its flows. It returns nil if the
// captures are not in turn, or one would be left with no flow to be known by.
func share(joined *File, group []shelved) ([]*File, error) {
	set, shares := group[0].set, make([]*collector, len(group))
	for i, c := range group {
		if i > 0 && c.first <= group[i-1].last {
			return nil, nil
		}
		shares[i] = newCollector(set, c.file.Name)
	}
	at := 0
	for _, b := range joined.Batches {
		flows, err := set.Flows(nil, b)
		if err != nil {
			return nil, err
		}
		for i := range flows {
			for at < len(group)-1 && flows[i].Time > group[at].last {
				at++
			}
			shares[at].addFlows(b.Scope, flows[i:i+1])
		}
	}
	for _, c := range shares {
		if err := c.seal(); err != nil {
			return nil, err
		}
	}
	if slices.ContainsFunc(shares, func(c *collector) bool { return c.file.Flows == 0 }) {
		return nil, nil
	}
	return mapped(shares, func(c *collector) *File { return c.file }), nil
}
