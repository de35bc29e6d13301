package store

import (
	"errors"
	"fmt"
	"log/slog"
	"sync/atomic"
)

// errCertificateMismatch is damage that persists although every file is intact.
var errCertificateMismatch = fmt.Errorf("%w", ErrCorrupt)

// health holds the first damage found. It never recovers, because a reader checks
// it only after the read that met the damage.
//
// A generation's own health holds damage that makes the whole state suspect. Views
// have a child of it, which holds damage that a read meets. Such damage is detected by
// every read that depends on it, so other reads can go on; see View.isolate.
type health struct {
	damage atomic.Pointer[error]
	parent *health
	logger *slog.Logger // nil in the health of one reader.
}

func (h *health) newChild(logger *slog.Logger) *health { return &health{parent: h, logger: logger} }

func (h *health) getError() error {
	for ; h != nil; h = h.parent {
		if damage := h.damage.Load(); damage != nil {
			return *damage
		}
	}
	return nil
}

// reportDamage records cause unless it is nil.
func (h *health) reportDamage(cause error) {
	if cause != nil {
		h.recordDamage(cause)
	}
}

func (h *health) recordDamage(cause error) {
	if !errors.Is(cause, ErrCorrupt) {
		cause = fmt.Errorf("%w: %w", cause, ErrCorrupt)
	}
	if h.damage.CompareAndSwap(nil, &cause) && h.logger != nil {
		h.logger.Error("store damage detected", "error", cause)
	}
}

// isolate returns a copy of the view for one reader, whose Err ignores the damage that other readers have met.
func (v *View) isolate() *View {
	isolated := *v
	isolated.health = v.health.parent.newChild(nil)
	return &isolated
}
