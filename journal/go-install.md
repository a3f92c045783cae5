# Installing the agent with `go install`

## The problem

`go install PACKAGE@VERSION` refuses a module that has a `replace` directive. The agent was a module of its own, and had one for the root module, whose internal packages it uses.

## Options

| Option | Why not, or why |
|---|---|
| Require a commit, and move `replace` to `agent/go.work` | Built first. It took two scripts of 83 lines, to pin, tidy and check. The pin went stale with each change to the root module. When that line of work was set aside and merged again, it named a commit that no clone had, and nothing installed |
| Require the release's tag | Nothing installs until that tag exists |
| Require nothing, and let Go look for the root module | An older agent would be built with the newest root module |
| One module, with `ignore ./agent` | Tried. `go vet -C agent ./...` then matches no package, and nor does `./agent/...` |
| **One module** | Right at every commit of every clone, with nothing to keep up |

## The cost

- `go test ./...` now takes in the agent's tests, so CI's steps choose their packages.
- A program that imports the Go client gets Kubernetes' client and the S3 SDK in its module graph. It links neither, which a test checks. But if it uses an older version of one itself, Go raises that.
- The Cilium tests stay a module of their own, since Cilium needs an older Kubernetes client. Nothing is installed from it.
