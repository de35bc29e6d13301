package cli

import (
	"context"
	"log/slog"
	"strings"
)

// warningHandler prints a library's warnings as notices, and drops lower levels.
type warningHandler struct{ streams *console }

func (warningHandler) Enabled(_ context.Context, level slog.Level) bool {
	return level >= slog.LevelWarn
}

func (h warningHandler) Handle(_ context.Context, record slog.Record) error {
	var details []string
	for attribute := range record.Attrs {
		details = append(details, attribute.Key+" "+attribute.Value.String())
	}
	h.streams.printNotice("epilog: warning: %s (%s)", record.Message, strings.Join(details, ", "))
	return nil
}

func (h warningHandler) WithAttrs([]slog.Attr) slog.Handler { return h }

func (h warningHandler) WithGroup(string) slog.Handler { return h }
