# From the repository's root: docker build -f deploy/Dockerfile -t epilog .
FROM --platform=$BUILDPLATFORM golang:1.26 AS build
WORKDIR /source
COPY go.mod go.sum ./
RUN go mod download
COPY . .
ARG TARGETARCH
ARG VERSION
RUN CGO_ENABLED=0 GOARCH=$TARGETARCH go build -trimpath -o /epilog \
      -ldflags "-s -w -X github.com/hulvane/epilog/internal/base/buildinfo.releaseVersion=$VERSION" ./cmd/epilog \
    && mkdir /data

# epilog render runs --check and --reload with /bin/sh.
FROM busybox:1.37-musl
COPY --from=build /etc/ssl/certs/ca-certificates.crt /etc/ssl/certs/
COPY --from=build /epilog /usr/bin/epilog
COPY --from=build --chown=65532:65532 /data /var/lib/epilog
USER 65532:65532
ENV EPILOG_CONFIG=/etc/epilog/epilog.yaml EPILOG_DATA_DIR=/var/lib/epilog
VOLUME /var/lib/epilog
ENTRYPOINT ["/usr/bin/epilog"]
CMD ["replica"]
