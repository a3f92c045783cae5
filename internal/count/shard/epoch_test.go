package shard

import (
	"errors"
	"testing"

	"github.com/leasemap/leasemap/internal/base/compat"
	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/internal/cluster/replica"
)

func TestReplicaAnswersOnlyWhileItsIDsMeanWhatTheAskersDo(t *testing.T) {
	for _, c := range []struct {
		steps   [2]hop.Epoch
		asker   hop.Epoch
		answers bool
	}{
		{[2]hop.Epoch{0, 1}, 0, true},
		{[2]hop.Epoch{0, 2}, 1, true},
		{[2]hop.Epoch{0, 2}, 0, false}, // One log has rows under ids that were given again.
		{[2]hop.Epoch{2, 2}, 2, false}, // This node's routes are of epoch 0.
	} {
		s := newScenario(t, Config{})
		for log, epoch := range c.steps {
			s.a.apply(hop.Step{Log: uint16(log), Number: 1, Epoch: epoch})
		}
		q := callersOf(checkout, day, day+1)
		q.Epoch = c.asker
		q, err := DecodeQuestion(q.Append(nil, compat.Newest))
		if err != nil {
			t.Fatal(err)
		}
		if _, err = s.a.Read(q); (err == nil) != c.answers || err != nil && !errors.Is(err, replica.ErrUnavailable) {
			t.Errorf("%+v: %v", c, err)
		}
	}
}
