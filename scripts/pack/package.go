package main

import (
	"errors"
	"os"
	"path/filepath"
	"regexp"

	"github.com/goreleaser/nfpm/v2"
	_ "github.com/goreleaser/nfpm/v2/deb"
	"github.com/goreleaser/nfpm/v2/files"
	_ "github.com/goreleaser/nfpm/v2/rpm"
)

var numbered = regexp.MustCompile(`^v?\d+\.\d+\.\d+`)

// writePackage writes a package that puts the programs in /usr/bin, and runs nothing.
func (r release) writePackage(format, path string) error {
	info := &nfpm.Info{
		Name: "leasemap", Version: r.version, Arch: r.arch, Section: "net",
		Description: "A live service dependency map that stays right when addresses are reused",
		Maintainer:  "The leasemap maintainers", Homepage: "https://github.com/leasemap/leasemap",
	}
	if !numbered.MatchString(r.version) { // dpkg refuses a bare commit's name, if that starts with a letter.
		info.Version = "0.0.0-g" + r.version
	}
	for _, program := range r.programs {
		info.Contents = append(info.Contents, &files.Content{
			Source: program, Destination: "/usr/bin/" + filepath.Base(program), FileInfo: &files.ContentFileInfo{Mode: 0o755},
		})
	}
	packager, err := nfpm.Get(format)
	if err != nil {
		return err
	}
	out, err := os.Create(path)
	if err != nil {
		return err
	}
	return errors.Join(packager.Package(nfpm.WithDefaults(info), out), out.Close())
}
