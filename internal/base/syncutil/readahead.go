package syncutil

import (
	"context"
	"iter"
)

// ReadAhead starts the sequence that open returns in another goroutine, which runs up to
// count+1 elements ahead of the returned one. The sequence must end once its context does.
// The caller must call stop, which returns when the goroutine has ended.
func ReadAhead[T any](
	ctx context.Context, count int, open func(context.Context) iter.Seq2[T, error],
) (elements iter.Seq2[T, error], stop func()) {
	type element struct {
		value T
		err   error
	}
	ctx, cancel := context.WithCancel(ctx)
	queue := make(chan element, count)
	go func() {
		defer close(queue)
		for value, err := range open(ctx) {
			queue <- element{value, err}
		}
	}()
	elements = func(yield func(T, error) bool) {
		for next := range queue {
			if !yield(next.value, next.err) {
				return
			}
		}
	}
	return elements, func() {
		cancel()
		for range queue { //nolint:revive // Draining lets the goroutine end.
		}
	}
}
