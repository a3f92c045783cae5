package node

import (
	"testing"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/cluster/store"
)

func TestAnEntryThatNoLogTakesIsNotCalledOverload(t *testing.T) {
	entry := make([]byte, store.MaxEntryBytes+1)
	if _, refusal := fitting(entry, nil); refusal == nil || refusal.Code != api.CodeTooLarge {
		t.Errorf("an entry over the limit gets %v", refusal)
	}
	if _, refusal := fitting(entry[1:], nil); refusal != nil {
		t.Errorf("an entry at the limit gets %v", refusal)
	}
}
