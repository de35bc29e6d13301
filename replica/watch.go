package replica

import (
	"bytes"
	"context"
	"iter"

	"github.com/hulvane/epilog/internal/model/kv"
	"github.com/hulvane/epilog/internal/service"
	"github.com/hulvane/epilog/internal/service/apitypes"
	"github.com/hulvane/epilog/internal/store"
	"github.com/hulvane/epilog/internal/store/watch"
)

// Commit holds the Index, Time, Author and Message of a transaction.
type Commit = apitypes.Commit

// Event is what one transaction did to the watched keys. The receiver owns it.
type Event struct {
	Commit
	// Changes has one element per key, also for a deleted prefix.
	Changes []Change
}

// Change is the new state of a key.
type Change struct {
	Key     string
	Value   []byte
	Deleted bool
}

// Watch yields each transaction that changes keys under prefix, whole and in order,
// starting at fromIndex. To follow a View without a gap, pass its Index plus 1; a
// fromIndex of 0 starts after the state at the start of the iteration.
//
// The last element is an error: that of ctx, NotReady, or Compacted if the consumer
// fell behind the retained log. Continue from a new View. A slow consumer never
// delays replication.
func (r *Replica) Watch(ctx context.Context, prefix string, fromIndex uint64) iter.Seq2[Event, error] {
	return func(yield func(Event, error) bool) {
		options := store.WatchOptions{Range: kv.PrefixRange([]byte(prefix)), FromIndex: fromIndex}
		if err := r.followChanges(ctx, options, yield); err != nil {
			if r.running.Err() != nil {
				err = errStopped
			}
			yield(Event{}, err)
		}
	}
}

// followChanges returns nil only if yield returned false.
func (r *Replica) followChanges(ctx context.Context, options store.WatchOptions, yield func(Event, error) bool) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(r.running, cancel)()
	source, err := r.service.OpenWatch(ctx, service.LocalReader, service.WatchOptions{WatchOptions: options},
		&service.ReadOptions{})
	if err != nil {
		return err
	}
	defer source.Close()
	for {
		events, err := source.Next(ctx)
		if err != nil {
			return err
		}
		for i := range events {
			event, err := copyEvent(ctx, &events[i])
			if err != nil {
				return err
			}
			if len(event.Changes) > 0 && !yield(event, nil) {
				return nil
			}
		}
	}
}

func copyEvent(ctx context.Context, source *watch.Event) (Event, error) {
	event := Event{Commit: service.DescribeCommit(source)}
	err := source.VisitChanges(ctx, func(change *watch.Change) bool {
		change.DecodeValues(false)
		copied := Change{Key: string(change.Item.Key), Value: bytes.Clone(change.Item.Value), Deleted: change.Deleted}
		event.Changes = append(event.Changes, copied)
		return true
	})
	return event, service.ConvertEventError(source, err)
}
