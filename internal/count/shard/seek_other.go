//go:build !amd64

package shard

import "github.com/leasemap/leasemap/internal/base/hop"

func seekVectors([]uint32, []hop.Key, int, []hop.Row) int { return 0 }
