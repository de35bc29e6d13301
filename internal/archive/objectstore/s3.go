package objectstore

import (
	"cmp"
	"context"
	"crypto/rand"
	"fmt"
	"io"
	"iter"
	"net"
	"net/url"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"
	"golang.org/x/sync/errgroup"
)

const (
	// maxAttemptCount is low because the archiver repeats what fails, and a command should report it.
	maxAttemptCount = 4
	// maxIdleConnections keeps the connections of a query's concurrent reads.
	maxIdleConnections = 64
	// maxDeleteCount is S3's limit for one request.
	maxDeleteCount = 1000
	// progressTimeout ends a request whose connection has moved no byte. It is the library's wait for a response.
	progressTimeout = time.Minute
	// probeObjectCount makes an arbitrary order pass for the right one once in 40,320 starts, for each level.
	probeObjectCount = 8
)

// bucketStore has the objects under prefix in one bucket.
type bucketStore struct {
	client         minio.Core
	bucket, prefix string
}

// openBucket takes the server and the credentials from the environment variables of AWS's own tools.
//
// The endpoint has no default, and no instance metadata service is asked for credentials. An archive holds every
// value in the clear, so it goes only to a server that the operator has named.
func openBucket(path string, timeout time.Duration) (Store, error) {
	bucket, prefix, _ := strings.Cut(path, "/")
	if prefix = strings.Trim(prefix, "/"); prefix != "" {
		prefix += "/"
	}
	endpointText := cmp.Or(os.Getenv("AWS_ENDPOINT_URL_S3"), os.Getenv("AWS_ENDPOINT_URL"))
	endpoint, err := url.Parse(endpointText)
	if err != nil || !slices.Contains([]string{"http", "https"}, endpoint.Scheme) ||
		strings.Trim(endpoint.Path, "/") != "" {
		return nil, fmt.Errorf("AWS_ENDPOINT_URL is %q, expected the URL of the S3 server without a path, such as "+
			"https://s3.eu-west-1.amazonaws.com", endpointText)
	}
	secrets := credentials.New(&credentialProvider{})
	if _, err := secrets.GetWithContext(nil); err != nil {
		return nil, err
	}
	transport, err := minio.DefaultTransport(endpoint.Scheme == "https")
	if err != nil {
		return nil, err
	}
	transport.MaxIdleConnsPerHost = maxIdleConnections
	dial := transport.DialContext
	transport.DialContext = func(ctx context.Context, network, address string) (net.Conn, error) {
		connection, err := dial(ctx, network, address)
		if err != nil {
			return nil, err
		}
		return progressConnection{connection, timeout}, nil
	}
	client, err := minio.New(endpoint.Host, &minio.Options{
		Creds: secrets, Secure: endpoint.Scheme == "https", Transport: transport, MaxRetries: maxAttemptCount,
		Region: cmp.Or(os.Getenv("AWS_REGION"), os.Getenv("AWS_DEFAULT_REGION")),
	})
	if err != nil {
		return nil, fmt.Errorf("AWS_ENDPOINT_URL is %q: %w", endpointText, err)
	}
	return &bucketStore{client: minio.Core{Client: client}, bucket: bucket, prefix: prefix}, nil
}

// progressConnection fails once it has transferred nothing, in either direction, for timeout. No request has a
// deadline for its whole transfer, which would make a large object impossible on a slow link.
type progressConnection struct {
	net.Conn
	timeout time.Duration
}

func (c progressConnection) Read(buffer []byte) (int, error) {
	_ = c.SetDeadline(time.Now().Add(c.timeout)) // It fails only where Read does.
	return c.Conn.Read(buffer)
}

func (c progressConnection) Write(data []byte) (int, error) {
	_ = c.SetDeadline(time.Now().Add(c.timeout)) // This also extends the Read that waits for the response.
	return c.Conn.Write(data)
}

// Prepare stores some empty objects, checks their listings, and deletes them. Directory buckets, and servers that
// encrypt names, list in another order. A reader would take the wrong object for the newest there.
func (b *bucketStore) Prepare(ctx context.Context) error {
	directory := "probe/" + rand.Text()
	var names []string
	for i := range probeObjectCount {
		names = append(names, fmt.Sprintf("%s/0/%d", directory, i), fmt.Sprintf("%s/%d/0", directory, i+1))
	}
	slices.Sort(names)
	defer func() { _ = b.Delete(ctx, names) }() // The retention reports a missing right to delete.
	var uploads errgroup.Group
	for _, name := range names {
		uploads.Go(func() error { return b.Put(ctx, name, strings.NewReader(""), 0) })
	}
	if err := uploads.Wait(); err != nil {
		return err
	}
	return cmp.Or(b.checkListing(ctx, directory, "", names), b.checkListing(ctx, directory, names[2]+"~", names[3:]))
}

func (b *bucketStore) checkListing(ctx context.Context, directory, startAfter string, expected []string) error {
	previous, count := startAfter, 0
	for name, err := range b.List(ctx, directory, startAfter) {
		switch {
		case err != nil:
			return err
		case strings.HasSuffix(name, "/"): // Some servers list a marker for each directory.
		case name <= previous:
			return b.wrapError("list", directory, NewOrderError(name, previous))
		default:
			previous, count = name, count+1
		}
	}
	if count != len(expected) {
		return b.wrapError("list", directory, fmt.Errorf("the server lists %d objects after %q, expected %d; an "+
			"archive needs each object listed as soon as it is stored", count, startAfter, len(expected)))
	}
	return nil
}

func (b *bucketStore) wrapError(operation, name string, err error) error {
	if err == nil {
		return nil
	} else if minio.ToErrorResponse(err).Code == minio.NoSuchKey {
		err = ErrNotFound
	}
	return fmt.Errorf("%s s3://%s/%s%s: %w", operation, b.bucket, b.prefix, name, err)
}

func (b *bucketStore) Put(ctx context.Context, name string, content io.Reader, size int64) error {
	// With Content-MD5 the server refuses damaged bytes. Buckets with object lock require it.
	options := minio.PutObjectOptions{SendContentMd5: true, DisableContentSha256: true}
	_, err := b.client.Client.PutObject(ctx, b.bucket, b.prefix+name, content, size, options)
	return b.wrapError("write", name, err)
}

func (b *bucketStore) Open(ctx context.Context, name string, offset, size int64) (io.ReadCloser, error) {
	if size == 0 { // HTTP has no empty range.
		return io.NopCloser(strings.NewReader("")), nil
	}
	var options minio.GetObjectOptions
	if err := options.SetRange(offset, offset+size-1); err != nil {
		return nil, err
	}
	content, _, _, err := b.client.GetObject(ctx, b.bucket, b.prefix+name, options)
	return content, b.wrapError("read", name, err)
}

func (b *bucketStore) List(ctx context.Context, directory, startAfter string) iter.Seq2[string, error] {
	options := minio.ListObjectsOptions{Prefix: b.prefix + directory + "/", Recursive: true}
	if startAfter != "" {
		options.StartAfter = b.prefix + startAfter
	}
	return func(yield func(string, error) bool) {
		for object := range b.client.ListObjectsIter(ctx, b.bucket, options) {
			err := b.wrapError("list", directory, object.Err)
			if !yield(strings.TrimPrefix(object.Key, b.prefix), err) || err != nil {
				return
			}
		}
		if ctx.Err() != nil { // The library then ends the listing as if it were complete.
			yield("", b.wrapError("list", directory, ctx.Err()))
		}
	}
}

func (b *bucketStore) Delete(ctx context.Context, names []string) error {
	for batch := range slices.Chunk(names, maxDeleteCount) {
		objects := make([]minio.ObjectInfo, len(batch))
		for i, name := range batch {
			objects[i].Key = b.prefix + name
		}
		results, err := b.client.RemoveObjectsWithIter(ctx, b.bucket, slices.Values(objects),
			minio.RemoveObjectsOptions{})
		if err == nil {
			for result := range results {
				err = cmp.Or(err, result.Err)
			}
		}
		if err = cmp.Or(err, ctx.Err()); err != nil {
			return b.wrapError("delete", batch[0], err)
		}
	}
	return nil
}
