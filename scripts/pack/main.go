// Command pack turns a directory of static Linux programs into a .deb, an .rpm and a container image.
// It needs no container daemon and no base image. scripts/release runs it.
package main

import (
	"errors"
	"flag"
	"log"
	"path/filepath"
)

// A release is the programs of one architecture.
type release struct {
	version, arch string
	programs      []string
}

func main() {
	var r release
	flag.StringVar(&r.version, "version", "", "the release's version")
	flag.StringVar(&r.arch, "arch", "", "the programs' GOARCH")
	out := flag.String("out", "", "the results' path, without .deb, .rpm or .image.tar")
	flag.Parse()
	log.SetFlags(0)
	if r.programs = flag.Args(); r.version == "" || r.arch == "" || *out == "" || len(r.programs) == 0 {
		log.Fatal("usage: pack -version VERSION -arch GOARCH -out PATH PROGRAM...")
	}
	base := filepath.Clean(*out)
	if err := errors.Join(r.writePackage("deb", base+".deb"), r.writePackage("rpm", base+".rpm"), r.writeImage(base+".image.tar")); err != nil {
		log.Fatal(err)
	}
}
