//go:build !linux || !cgo

package main

import "errors"

var errNoLibrary = errors.New("loading ClickHouse needs Linux and a C compiler")

func loadLibrary(string) error { return errNoLibrary }

func openSession(_, _ string) (session, error) { return nil, errNoLibrary }
