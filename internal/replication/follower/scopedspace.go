package follower

import (
	"context"
	"errors"
	"time"

	"github.com/hulvane/epilog/internal/base/syncutil"
	"github.com/hulvane/epilog/internal/model/block"
	"github.com/hulvane/epilog/internal/model/system"
	"github.com/hulvane/epilog/internal/store"
)

// A checkpoint's manifest gives its size before the download, and the store makes room by that. A scoped snapshot has
// no manifest, and its size depends on the follower's own compression. So the first one that does not fit is read to
// its end and measured. Later attempts pass that size to the same rule of the store before they take an item.

const (
	// A measured size is used for sizeLifetimeFactor times the duration of its download, and at least minSizeLifetime.
	// The state may shrink, so it is then measured again, which takes a tenth of the link at most.
	sizeLifetimeFactor, minSizeLifetime = 10, time.Minute
	// Each refused attempt costs the link the start of a snapshot, so the delay before the next one doubles.
	minSpaceRetryDelay, maxSpaceRetryDelay = time.Second, 30 * time.Second
	// That delay ends once the disk has gained minFreedSize.
	minFreedSize, spacePollInterval = 1 << 20, 100 * time.Millisecond
)

// oversizedSnapshot describes the last scoped snapshot that did not fit on the disk. The zero value stands for none.
type oversizedSnapshot struct {
	scope     *system.Scope
	size      int64
	expiresAt time.Time
	// retryDelay ends at retryAt. freeSize is that of the disk at its start.
	retryDelay time.Duration
	retryAt    time.Time
	freeSize   int64
}

// importIfItFits calls importState, unless the snapshot of scope at position is known not to fit.
func (f *StoreReceiver) importIfItFits(position block.Position, scope *system.Scope, importState func() error) error {
	known, startedAt := &f.oversized, time.Now()
	var err error
	if known.scope.Equal(scope) && startedAt.Before(known.expiresAt) {
		err = f.Store.MakeRoomForImport(position, known.size)
	}
	if err == nil {
		err = importState()
	}
	if err == nil {
		*known = oversizedSnapshot{}
	} else if store.IsDiskFull(err) {
		usage, _ := f.Store.MeasureSpace() // After a failure the delay merely ends early.
		known.retryDelay = min(max(2*known.retryDelay, minSpaceRetryDelay), maxSpaceRetryDelay)
		known.retryAt, known.freeSize = time.Now().Add(known.retryDelay), usage.FreeSize
	}
	if measured, isMeasured := errors.AsType[*store.ImportSizeError](err); isMeasured {
		known.scope, known.size = scope, measured.Size
		known.expiresAt = time.Now().Add(max(sizeLifetimeFactor*time.Since(startedAt), minSizeLifetime))
	}
	return err
}

// waitForSpace delays the next request after a snapshot that did not fit.
func (f *StoreReceiver) waitForSpace(ctx context.Context) {
	for time.Now().Before(f.oversized.retryAt) && syncutil.Sleep(ctx, spacePollInterval) {
		if usage, _ := f.Store.MeasureSpace(); usage.FreeSize >= f.oversized.freeSize+minFreedSize {
			return
		}
	}
}
