# From the repository's root: docker build -f deploy/Dockerfile -t leasemap:local .
FROM --platform=$BUILDPLATFORM golang:1.26 AS build
ARG TARGETARCH
ARG VERSION=dev
ENV CGO_ENABLED=0 GOARCH=$TARGETARCH GOTOOLCHAIN=auto
WORKDIR /src
COPY . .
RUN --mount=type=cache,target=/go/pkg/mod --mount=type=cache,target=/root/.cache/go-build \
    go build -trimpath -ldflags "-s -w -X main.version=$VERSION" -o /out/ ./cmd/... ./agent/cmd/...
# The commands import, recompute and demo need /tmp.
RUN mkdir -m 1777 /out/tmp

FROM scratch
COPY --from=build /etc/ssl/certs/ca-certificates.crt /etc/ssl/certs/
COPY --from=build /out/ /
USER 65532:65532
EXPOSE 7400 7500
ENTRYPOINT ["/leasemap"]
