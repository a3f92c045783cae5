//go:build !amd64

package hop

import "github.com/leasemap/leasemap/internal/base/packed"

func joinVectors([]Row, Key, *[keyColumns]packed.Column, *CountColumns) (done, risen int) {
	return 0, 0
}
