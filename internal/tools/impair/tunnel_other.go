//go:build !linux

package impair

import (
	"errors"
	"os"
)

func openTunnel(string) (*os.File, error) { return nil, errors.New("a delay needs Linux") }
