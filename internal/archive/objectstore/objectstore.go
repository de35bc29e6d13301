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
	// Prepare precedes a writer's other calls. It fails if the location cannot keep the promises of this interface.
	Prepare(ctx context.Context) error
	// Put stores the size bytes of content. The object appears whole or not at all, and is durable after the return.
	Put(ctx context.Context, name string, content io.Reader, size int64) error
	// Open returns size bytes of an object from offset, or fewer if it ends before.
	Open(ctx context.Context, name string, offset, size int64) (io.ReadCloser, error)
	// List yields, in ascending order, the names under directory that sort after startAfter. It ends at an error.
	List(ctx context.Context, directory, startAfter string) iter.Seq2[string, error]
	// Delete removes objects in the given order. It ignores those that do not exist.
	Delete(ctx context.Context, names []string) error
}

// NewOrderError reports a listing in which name has followed previous, which does not sort before it.
func NewOrderError(name, previous string) error {
	return fmt.Errorf("the server lists %q after %q, and an archive needs listings in the order of the names; "+
		"use another server or bucket type, and copy an existing archive to a directory to read it", name, previous)
}

// Open returns the Store at location, which is a directory or s3://BUCKET/PATH. It performs no request.
func Open(location string) (Store, error) {
	scheme, path, hasScheme := strings.Cut(location, "://")
	switch {
	case !hasScheme && location != "":
		return directoryStore{root: location}, nil
	case strings.EqualFold(scheme, "s3"):
		return openBucket(path, progressTimeout)
	default:
		return nil, fmt.Errorf("location is %q, expected a directory or s3://BUCKET/PATH", location)
	}
}
