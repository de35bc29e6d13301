package driver

import (
	"context"
	"iter"

	"github.com/hulvane/epilog/internal/base/syncutil"
)

// VisitPages calls visit for each page of a scan while fetchNext gets the next one, so that
// the benchmark's own checks do not delay the system. fetchNext keeps the position.
func VisitPages[Page any](
	ctx context.Context, fetchNext func(context.Context) (page Page, hasMore bool, err error), visit func(Page) error,
) error {
	pages, stop := syncutil.ReadAhead(ctx, 0, func(ctx context.Context) iter.Seq2[Page, error] {
		return func(yield func(Page, error) bool) {
			for {
				page, hasMore, err := fetchNext(ctx)
				if !yield(page, err) || err != nil || !hasMore {
					return
				}
			}
		}
	})
	defer stop()
	for page, err := range pages {
		if err == nil {
			err = visit(page)
		}
		if err != nil {
			return err
		}
	}
	return nil
}
