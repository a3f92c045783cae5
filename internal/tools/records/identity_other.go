//go:build !linux && !darwin

package records

import "os"

func identify(*os.File) string { return "" }
