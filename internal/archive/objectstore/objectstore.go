// Package objectstore stores named, immutable objects in a directory or in an S3 bucket.
//
// It uses only what every S3-compatible server has: no conditional write, no lock and no rename.
package objectstore

import (
	"context"
	"errors"
	"fmt"
	"io"
	"iter"
	"strings"
)

// ErrNotFound reports an object that does not exist.
var ErrNotFound = errors.New("no such object")

// Store holds objects, whose names are paths with slashes. It is safe for concurrent use.
type Store interface {
	// Put stores the size bytes of content. The object appears whole or not at all, and is durable after the return.
	Put(ctx context.Context, name string, content io.Reader, size int64) error
	// Open returns size bytes of an object from offset, or fewer if it ends before.
	Open(ctx context.Context, name string, offset, size int64) (io.ReadCloser, error)
	// List yields, in ascending order, the names under directory that sort after startAfter. It ends at an error.
	List(ctx context.Context, directory, startAfter string) iter.Seq2[string, error]
	// Delete removes objects in the given order. It ignores those that do not exist.
	Delete(ctx context.Context, names []string) error
}

// Open returns the Store at location, which is a directory or s3://BUCKET/PATH. It performs no request.
func Open(location string) (Store, error) {
	scheme, path, hasScheme := strings.Cut(location, "://")
	switch {
	case !hasScheme && location != "":
		return directoryStore{root: location}, nil
	case strings.EqualFold(scheme, "s3"):
		return openBucket(path)
	default:
		return nil, fmt.Errorf("location is %q, expected a directory or s3://BUCKET/PATH", location)
	}
}
