# Packages and an image, with no daemon

## The problem

A release was four archives. The only image came from `deploy/Dockerfile`, which needs a container daemon and a base image, so no check ever built it.

## Options

| Option | Why not, or why |
|---|---|
| nfpm's and crane's commands | crane sets an entry point only on an image in a registry. Not tried further |
| The same tools in the product's `go.mod` | Every importer of the client would get them in its module graph |
| The building machine's certificate bundle | It may hold private authorities. Mozilla's come from `golang.org/x/crypto/x509roots` instead |
| **`scripts/pack`, a module of its own, on nfpm and go-containerregistry** | `go.sum` pins them, and a release needs only Go and git |

nfpm is held at 2.46, since later releases need a newer Go than 1.26.0. The image is in the archive that `docker load` reads, one for each architecture. The packages hold the three programs and no service units.

## The check

`agent/test/release` unpacks each package and the image outside the checkout, with tools that did not write them. It also runs `go install` against a bare repository, with an empty module cache. From each of the four places, three nodes start, one agent names two addresses, another reads a call from an access log, and `leasemap callers` must list the caller.

No package manager installs the packages, no container runtime runs the image, and only the machine's own architecture is run.
