package cli

import (
	"context"
	"log/slog"
	"net"
	"net/http"
	"time"

	"github.com/prometheus/client_golang/prometheus/promhttp"

	"github.com/hulvane/epilog/internal/archive"
)

type archiveCommand struct {
	Output             string           `short:"o" required:"" placeholder:"LOCATION" help:"Directory, or s3://BUCKET/PATH."`
	Retention          positiveDuration `default:"90d" placeholder:"90d" help:"How far back the archive reaches. Older objects are deleted."`
	SegmentInterval    positiveDuration `default:"5s" placeholder:"5s" help:"How often the log is stored, and so the most that the archive lacks."`
	CheckpointInterval positiveDuration `default:"24h" placeholder:"24h" help:"Longest time between two checkpoints. Many changes cause one sooner."`
	Metrics            string           `placeholder:"HOST:PORT" help:"Address that serves /metrics."`
	clientFlags
}

func (*archiveCommand) Help() string {
	return `Runs until it is stopped, and continues where the archive ends. It needs a token with --backup, or an administrator's. Two archivers may write to one location.

For S3, set AWS_ENDPOINT_URL, AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY. The endpoint has no default.

Examples:

	epilog archive --output /var/lib/epilog-archive
	epilog archive --output s3://epilog/production --retention 90d --metrics :7191`
}

func (c *archiveCommand) Run(ctx context.Context, streams *console) error {
	target, err := openArchive(c.Output)
	if err != nil {
		return err
	}
	var handler slog.Handler = slog.NewTextHandler(streams.stderr, nil)
	if c.JSON {
		handler = slog.NewJSONHandler(streams.stderr, nil)
	}
	logger := slog.New(handler)
	connection, err := c.connectWithLogger(streams, logger)
	if err != nil {
		return err
	}
	archiver := archive.NewArchiver(target, archive.Config{
		Source: connection, Retention: time.Duration(c.Retention), SegmentInterval: time.Duration(c.SegmentInterval),
		CheckpointInterval: time.Duration(c.CheckpointInterval), GapTimeout: c.RetryTimeout, Logger: logger,
	})
	if c.Metrics != "" {
		listener, err := net.Listen("tcp", c.Metrics)
		if err != nil {
			return newExitError(exitUsage, "--metrics: %w", err)
		}
		routes := http.NewServeMux()
		routes.Handle("GET /metrics", promhttp.HandlerFor(archiver.GetMetrics(), promhttp.HandlerOpts{}))
		server := &http.Server{Handler: routes, ReadTimeout: time.Minute, WriteTimeout: time.Minute}
		defer server.Close()
		go func() { _ = server.Serve(listener) }() // A failed listener shows as a target that is down.
	}
	return archiver.Run(ctx)
}

func openArchive(location string) (*archive.Archive, error) {
	opened, err := archive.Open(location)
	if err != nil {
		return nil, newExitError(exitUsage, "%w", err)
	}
	return opened, nil
}
